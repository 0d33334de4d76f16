package dev.shunter.configuration;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Messages for I/O errors, of which the JDK gives several only a file name as their message. */
public final class FileErrors {
  private FileErrors() {}

  /** Returns a message that names {@code file} and why it cannot be read. */
  public static String describeReadFailure(Path file, IOException failure) {
    return "cannot read "
        + (failure instanceof FileSystemException ? "" : file + ": ")
        + describeFailure(failure);
  }

  public static String describeFailure(IOException failure) {
    return switch (failure) {
      case NoSuchFileException _ -> failure.getMessage() + ": no such file or directory";
      case AccessDeniedException _ -> failure.getMessage() + ": permission denied";
      case FileAlreadyExistsException _ -> failure.getMessage() + ": a file of that name exists";
      case CharacterCodingException _ -> "the text is not valid UTF-8";
      default -> String.valueOf(failure.getMessage());
    };
  }
}
