# STR7: a wide ClickHouse block exhausted the heap

**Found by** independent testing under resource stress.

**Symptom.** A sorted read of 1,500 `UInt8` columns ended the planner.

**Cause.** `NativeReader` reserved memory only for text and arrays, and a block has 65,000 rows.

**Fix.** Every column reserves 8 bytes per row before it is decoded. From 65 columns on, `max_block_size` limits a block to 4 million values.

**Cost.** Not measured.

**Test.** `NativeReaderTest`.
