# TAB1: a view can be committed beside a drop or rename of its table

Fixed. `SavedTableTest.refusesAViewWhoseTableIsDroppedConcurrently` tests both orders.

One transaction creates a view or materialized view of a saved table. Another drops or renames the table, and both commit.
PostgreSQL's locks serialize the two. Here the view fails with 42P01 until a relation gets that name, and then reads it with the owner's grants.
So whoever may create in the schema can supply the input of the view's filter.

`SessionViews.checkConflicts` compares only the views that a transaction depends on, and `TableCommit` only the tables that it changes.
A view now records the ids of the saved tables that it names, and the commit checks both directions in the catalog's transaction.

The TAB1 of [the review of known issues](../known-issue-review.md) is another bug with the same id.
