package dev.shunter.cluster.storage;

import java.io.IOException;
import java.nio.file.Path;

/** Stored state was read, and is corrupt or incomplete. Unlike an I/O error, this is permanent. */
public final class DamagedFileException extends IOException {
  private static final long serialVersionUID = 1L;

  public DamagedFileException(Path path, String description) {
    super(path + " is damaged: " + description);
  }
}
