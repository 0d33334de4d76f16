# ADM34: Snappy and Zstandard files failed after the temporary directory was full

**Found by** independent testing of the operator's tools. Queries got XX000 `NoClassDefFoundError` until a restart, and always if the
directory was `noexec`.

**Cause.** Both libraries unpack native code there in a static initializer, whose failure is permanent.

**Fix.** Pages are decompressed by aircompressor, which is Java. It refuses a declared Zstandard window above 8 MB, so that field is
lowered; the whole page is in memory anyway. Avro still uses the native libraries for Iceberg manifests in those codecs, which are not the
writers' default.

**Cost.** Decompression is probably slower; not measured.

**Test.** `HeapDecompressorsTest.needsNoTemporaryDirectory`.
