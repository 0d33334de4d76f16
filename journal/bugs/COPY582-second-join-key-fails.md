# COPY582: a second join equality failed on a row that the first one rejects

**Found by.** Independent testing of the fix of [QRY301](QRY301-cast-of-an-unneeded-infinity.md).

**Symptom.** `ON b.contract_id = c.id AND b.year = extract(year FROM c.valid_to)::integer` gave 0A000 under hash joins, for an infinite date without a partner.

**Cause.** A join computes all its keys for every input row, and the lazy form kept each equality that can overflow as a key.

**Fix.** In the lazy form that follows the failure of a key ([QRY600](QRY600-lazy-join-on-fewer-keys.md)), an equality that can fail is no key if equalities that never fail connect its relations. Wrapping only its operand was not enough for outer and semi joins, whose condition cannot move.
A backend's error does not tell whether a key raised it, so the lazy run before that one computes such keys in Shunter.

**Cost.** The last run joins on fewer keys, and so can compare more pairs. No lazy run pushes a join with such a key.

**Tests.** `PlanRetryTest.computesNoSecondJoinKeyThatNoRowNeeds`, `ErrorDifferencesTest.failsOnNoSecondJoinKeyInABackend`.
