# FILE42: a lake directory with the name of a later schema's table cost every query a discovery

**Found by** independent testing of the fix of USER20, which caused it. It is the lake's part of USER62. With `search_path = lake, sales` and the
lake directory `orders/archive/`, each query of `sales.orders` by its bare name took 1 s instead of 10 ms.

**Cause.** The search in `LakeLayout` accepted any path with the name, and the server answered each match with a discovery.

**Fix.** A directory matches only if it holds a format's marker, or a file that belongs to it and is neither empty nor text. The search descends
only into that table's own directories, and stops at the first match. A path that is declared under another name does not match.
A file `shop/orders.parquet` still matches `shop_orders`, and its directory `shop`: only the footers tell which of them is a table (see USER62).

**Cost.** One listing per level of a matching directory, or of all its partitions if they are empty; not measured.

**Test.** `LayoutTest.findsNoTableInADirectoryWithoutItsOwnData`.
