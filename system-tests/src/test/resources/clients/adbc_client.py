"""Compares what the ADBC driver reads from two servers. Arguments: Shunter's URL, PostgreSQL's URL."""

import sys
import unittest

import adbc_driver_postgresql.dbapi
import pyarrow

URLS: list[str] = [sys.argv.pop(1), sys.argv.pop(1)]


class Adbc(unittest.TestCase):
    def setUp(self) -> None:
        self.connections = [adbc_driver_postgresql.dbapi.connect(url) for url in URLS]
        for connection in self.connections:
            self.addCleanup(connection.close)

    def assert_same_table(self, text: str) -> None:
        tables = []
        for connection in self.connections:
            with connection.cursor() as cursor:
                cursor.execute(text)
                tables.append(cursor.fetch_arrow_table())
        actual, expected = tables
        self.assertEqual(actual.schema, expected.schema)
        self.assertEqual(actual.to_pylist(), expected.to_pylist())
        self.assertGreater(actual.num_rows, 0)

    def test_reads_each_type(self) -> None:
        self.assert_same_table(
            """SELECT date '2024-01-02' AS a, time '10:20:30' AS b, timestamp '2024-01-02 03:04' AS c,
                      timestamptz '2024-01-02 03:04Z' AS d, interval '1 month 2 days 3 seconds' AS e, -12.340 AS f,
                      ARRAY[date '2024-01-02'] AS g, '{"a": 1}'::json AS h, 'high'::sales.priority AS i,
                      1::int2 AS j, 2.5::real AS k, 'Zürich'::varchar AS l, true AS m, '\\x00ff'::bytea AS n"""
        )

    def test_reads_a_row_as_a_struct(self) -> None:
        """On PostgreSQL, this driver version fails because it counts the system columns."""
        with self.connections[0].cursor() as cursor:
            cursor.execute("SELECT i FROM billing.invoices i")
            self.assertEqual(cursor.fetch_arrow_table().to_pylist(), [{"i": {"invoice_id": 1, "stage": "open"}}])

    def test_reads_the_schema_of_a_table(self) -> None:
        """The driver's query has no ORDER BY."""
        actual, expected = (
            connection.adbc_get_table_schema("modifiers", db_schema_filter="sales") for connection in self.connections
        )
        self.assertCountEqual(list(actual), list(expected))

    def test_ingests_a_temporary_table(self) -> None:
        table = pyarrow.table(
            {
                "id": [1, 2, None],
                "name": ["ü", None, ""],
                "share": [0.5, None, -0.0],
                "day": pyarrow.array([0, None, 20000], pyarrow.date32()),
                "at": pyarrow.array([1, 2, None], pyarrow.timestamp("us", "UTC")),
            }
        )
        for connection in self.connections:
            with connection.cursor() as cursor:
                for mode in ["create", "replace", "append", "create_append"]:
                    self.assertEqual(cursor.adbc_ingest("uploaded", table, mode, temporary=True), 3)
        self.assert_same_table("SELECT * FROM uploaded ORDER BY id")


unittest.main()
