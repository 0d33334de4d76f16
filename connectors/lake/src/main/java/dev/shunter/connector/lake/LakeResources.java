package dev.shunter.connector.lake;

import dev.shunter.connector.lake.parquet.FooterCache;
import dev.shunter.connector.lake.parquet.KeyIndex;
import dev.shunter.connector.lake.snapshot.SharedListings;
import dev.shunter.connector.lake.table.TableFiles;

/** What the sessions of one connector share. */
record LakeResources(
    String backendName,
    FooterCache footers,
    FileRanges fileRanges,
    SharedListings listings,
    TableFiles tableFiles,
    TableStates tableStates,
    FileRights fileRights,
    KeyIndex keyIndex) {}
