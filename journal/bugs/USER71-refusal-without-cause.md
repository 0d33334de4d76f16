# USER71: a view's reader got "feature not supported" without the cause

**Found by.** Independent testing of the fix of [USER51](USER51-errors-quote-values.md), which caused it.

**Symptom.** A table had two columns of a nondeterministic collation. A user with a grant on its view only compared one of them,
and the refusal named neither cause nor remedy.

**Cause.** `QueryHandle` redacted every 0A000 of a running query, also those that quote no value.

**Fix.** The error of an operation on an opaque type is an `OpaqueTypeException`, which names only the type and the operation, and is not redacted. It has no cost.

**Limits.** The comparison is still refused ([QRY40](QRY40-collations-of-one-name.md)). Errors that occur while a query's constants
are evaluated, such as that of `'nope'::regclass`, precede the first row, and are not redacted either. Those of a running query are, since an error does not record where its value came from.

**Test.** `HiddenValuesTest.namesTheCauseOfARefusedOperationOnAnOpaqueType` and `quotesTheReadersOwnConstantInAnError`.
