package dev.shunter.segments.sharing;

import dev.shunter.core.connector.CopySource;
import dev.shunter.segments.network.PeerNetwork;
import dev.shunter.segments.replication.MessageReader;
import dev.shunter.segments.replication.MessageWriter;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.TaskScheduler;
import java.io.DataInput;
import java.io.DataOutput;

/** What both ends of one backend's streams use. */
record StreamContext(
    String group,
    BackendCopies copies,
    TableDirectory tables,
    PeerNetwork network,
    CopyServices services) {
  static final String SERVICE = "copies";

  TaskScheduler getScheduler() {
    return copies.getAccess().getScheduler();
  }

  /** A stream carries rounds only for as long as both of its ends have its first identity. */
  String identifyServer() {
    return copies.findSource() instanceof CopySource source ? source.identifyServer() : "";
  }

  MessageReader createReader(String publisherName, DataInput input) {
    return new MessageReader(new MessageValues(this, publisherName), input);
  }

  MessageWriter createWriter(String publisherName, DataOutput output) {
    return new MessageWriter(new MessageValues(this, publisherName), output);
  }
}
