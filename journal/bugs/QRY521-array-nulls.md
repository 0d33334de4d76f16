# QRY521: under `array_nulls = off`, a NULL in a list became the word "NULL"

**Found by.** Independent testing of clients and generated queries.

**Symptom.** `surname IN ('adams', NULL)` on a `citext` column also matched the name "Null". On an enum it got 22P02.

**Cause.** Arrays of a backend's own types were bound in text form, whose input depends on that setting. So does a pushed cast of text to an array.

**Fix.** All parameters are bound in binary form, which also covers sent tables. Such a cast is pushed only while `array_nulls` is on, which costs a check of that setting with the statement.
An array of `char(n)` under a nondeterministic collation was read through its text form too, which gave the same wrong element. It is now converted element by element.

**Test.** `PostgresDatabaseTest.keepsNullElementsWhateverArrayNullsIs` and `keepsNullElementsOfAPaddedArrayWhateverArrayNullsIs`.
