"""Compares what SQLAlchemy reflects from two servers. Arguments: Shunter's URL, PostgreSQL's URL."""

import sys
import unittest

import pandas
import sqlalchemy

URLS: list[str] = [sys.argv.pop(1), sys.argv.pop(1)]


class Reflection(unittest.TestCase):
    def setUp(self) -> None:
        self.engines = [sqlalchemy.create_engine(url.replace("postgresql:", "postgresql+psycopg:")) for url in URLS]
        for engine in self.engines:
            self.addCleanup(engine.dispose)

    def test_reflects_constraints_comments_and_defaults(self) -> None:
        inspectors = [sqlalchemy.inspect(engine) for engine in self.engines]
        for table in ("customers", "Order lines", "modifiers"):
            for method in ("get_pk_constraint", "get_foreign_keys", "get_unique_constraints", "get_table_comment"):
                actual, expected = (getattr(inspector, method)(table, "sales") for inspector in inspectors)
                self.assertEqual(actual, expected)
            actual, expected = (
                [(repr(column["type"]), column["default"], column["comment"]) for column in inspector.get_columns(table, "sales")]
                for inspector in inspectors
            )
            self.assertEqual(actual, expected)

    def test_loads_a_table_with_a_range(self) -> None:
        """USER75."""
        frame = pandas.read_sql_table("substitutes", self.engines[0], schema="sales")
        self.assertEqual(list(frame["validity"]), ["{[2024-01-01,2024-02-01)}"])


unittest.main()
