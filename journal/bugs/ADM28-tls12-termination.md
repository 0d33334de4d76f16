# ADM28: TLS 1.2 clients got no reason for a closed connection

**Found by.** Independent testing of the operator's tools.

**Symptom.** At a shutdown or `pg_terminate_backend`, they saw an unexpected end of the connection instead of
57P01.

**Cause.** `Connection.terminate` wakes the reader by shutting down the input, and at the end of its input TLS
1.2 closes the output too.

**Fix.** `ClientSocket` turns that end of input into an `InterruptedIOException`, after which the TLS socket
stays open. Cost: none.

**Test.** `TlsTest.sendsTheReasonOfATerminationOverTls12`.
