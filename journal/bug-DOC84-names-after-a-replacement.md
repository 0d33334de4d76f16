# DOC84, DOC85: a replaced MongoDB collection changes or loses columns (open)

**Found by** independent testing of the MongoDB connector.

**Symptom.** After `$out`, the column `user_id` read the field `user_id` instead of `user.id` (DOC84). A view of a subdocument or a map's key got 42703, which 98c91eca does not (DOC85).

**Cause**, from reading the code. A replacement inherits no names, and the search for former fields adds only leaves that no column covers.

No fix was attempted, and no test shows it.
