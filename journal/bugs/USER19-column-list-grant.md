# USER19 = ADM16: a column list in a grant granted a whole schema

**Found by.** Independent testing of access control, and of the operator's tools.

**Symptom.** `--grant 'hr.contacts(id,org,name)'` succeeded, and the user could read every table of the schema
`org`.

**Cause.** The command line and YAML's lists split at commas, and nothing checked the syntax of the parts.

**Fix.** `GrantSyntax` checks every grant of the commands and of the users file. A list that arrives in one
piece is refused too, because it granted nothing without saying so. Cost: a users file with a malformed grant
must be corrected before an upgrade, and a column with a comma in its name needs a view.

**Test.** `UserCommandTest.refusesAMalformedGrant`.
