# ADM134: a failed reload applies the configuration

**Symptom.** With an ignored edit of the users file, `pg_reload_conf()` failed with F0000 and did not say that the configuration had changed.

| Option | Result |
|---|---|
| Succeed with a warning | A script that revokes a grant in the file would report success |
| Apply neither file | An outdated users file would block a backend's new password |
| Fail, and name the file that took effect | Chosen |

**Verdict:** fixed. Test: `UsersImportTest.reportsThatAReloadWithAnIgnoredEditAppliedTheConfiguration`.
