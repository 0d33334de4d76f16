# QRY921: `*` omitted a new field of a subdocument that is an array elsewhere

**Found by.** Independent testing of the fix of [USER841](USER841-flattened-subdocument-becomes-a-map.md). 95c7bc85 has it too.

**Symptom.** With `m: {a: 1, new: 7}` in one document and `m: [{new: 8}]` in another, `*` and whole rows lacked `m.new`.

**Cause.** The sample that decides the new field's type also matches through arrays. With two types, `m` was a leaf of the sample, and got no column because `m.a` has one.

**Fix.** Such a leaf gets its `jsonb` column if it has a field that no column holds. Cost: `*` has that further column.

**Test.** `MongoInferredMixedSubdocumentTest`.
