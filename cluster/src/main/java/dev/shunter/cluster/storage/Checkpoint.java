package dev.shunter.cluster.storage;

import dev.shunter.cluster.state.Codec;
import dev.shunter.cluster.state.ControlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** The content of a Raft snapshot. */
public record Checkpoint(ControlState control, byte[] model) {
  private static final Codec<Checkpoint> CODEC = new Codec<>(Checkpoint.class);

  public static Checkpoint readFile(Path file) throws IOException {
    byte[] payload = Frames.readFrame(ByteBuffer.wrap(Files.readAllBytes(file)));
    if (payload == null) {
      throw new DamagedFileException(file, "the checkpoint fails its checksum");
    }
    return CODEC.decode(payload);
  }

  public void writeFile(Path file) throws IOException {
    DurableFiles.writeFile(file, encodeFile());
  }

  public ByteBuffer encodeFile() {
    return Frames.createFrame(CODEC.encode(this));
  }
}
