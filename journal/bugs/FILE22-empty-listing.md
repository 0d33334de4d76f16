# FILE22: tables did not exist while SeaweedFS shut down

**Found by** independent testing of clients and connectors. Queries got 42P01, or the table of the same name in the next schema of the
search path.

**Cause.** SeaweedFS answers listings with status 200 and no keys during its shutdown, and the connector believed them.

**Fix.** If a listing is empty where the last discovery found an object, or a discovery ends before one, `S3Store` reads a byte of that
object. Unless it is missing, and if a second listing omits it too, the store is unreachable. The health check does the same.

**Cost.** One request per empty listing of a known prefix, and the paths of the last discovery in memory.

**Test.** `SnapshotTest.takesAnEmptyListingOfExistingObjectsForAnOutage`.
