# STR2: a collection with nested maps ended every planner

**Found by.** Independent stress testing.

**Symptom.** 1,000 documents of 68 kB exhausted a heap of 1 GB in a discovery, also after each restart.

**Cause.** `Shape` limited the fields of each level, but not the tree.

**Fix.** A subdocument becomes a map at its 65th field name and drops its children, except the paths of existing or searched
columns. A sample has at most 20,000 nested shapes, with paths of up to 1,000 characters, and reads documents from their
bytes without decoding them. Cost: past those limits a subdocument is `jsonb`, and a top-level field with a longer name has
no column.

**Test.** `MongoInferredRareFieldTest.infersNestedMapsInBoundedMemory`.
