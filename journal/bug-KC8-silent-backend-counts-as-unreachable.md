# KC8: a live backend that is silent for 3.5 s counts as unreachable

**Found by** the search for the highest rate, which had 4 errors HV00N without a fault. **Open.**

**Cause.** A frozen backend and a very slow one send the same thing, nothing. A refusal within 5 s therefore cannot exclude false ones.
`HealthPolicy` already counts any response to a query as a sign of life. No fix was attempted.

**Test**, expected to fail: `HealthPolicyTest.keepsALiveBackendThatIsSilentForFourSeconds`.
