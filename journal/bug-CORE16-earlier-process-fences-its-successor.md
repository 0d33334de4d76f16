# CORE16: an earlier process that never joined fences its successor

**Found by** independent testing of the fix of CORE9, which caused it. **Open.**

**Symptom.** A member is restarted while it is cut off, and then started on another machine. When the partition heals, the earlier process
becomes the member. The later one refuses statements until it is restarted, even after the earlier one has stopped.

**Cause.** A starting process outbids every claim, however long it has waited, and being replaced is final.

**Fix.** None was attempted: ordering by start times would lock out a process whose clock is behind. The fix of CORE9 stays, because that bug lost data.

**Test**, expected to fail: `ProcessRegistryTest`.
