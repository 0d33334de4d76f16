# QRY19: NaN in a numeric column stalled the probes of its backend

**Found by.** Independent testing of the query core, by comparison with PostgreSQL 18.6.

**Symptom.** No table of the backend was probed for 40 s, and each `'NaN'` literal cost 0.15 s of planning.

**Cause.** NaN is represented as an integer of 435,458 bits, and `ValueHasher` converted it to decimal text.

**Fix.** Values that are not finite hash as their floating-point counterparts. The hashes of finite values are unchanged.

**Cost.** A stored model's frequency of NaN is not recognized until the next probe.

**Test.** `ValueHasherTest.hashesNonFiniteNumericsQuickly`.
