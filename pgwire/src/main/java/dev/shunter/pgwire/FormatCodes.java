package dev.shunter.pgwire;

/** The format codes of a Bind message: none (text), one for all values, or one per value. */
final class FormatCodes {
  static final FormatCodes TEXT = new FormatCodes(new boolean[0]);
  static final FormatCodes BINARY = new FormatCodes(new boolean[] {true});

  private final boolean[] binaryFlags;

  private FormatCodes(boolean[] binaryFlags) {
    this.binaryFlags = binaryFlags;
  }

  static FormatCodes read(Message message) {
    boolean[] binaryFlags = new boolean[message.readUnsignedInt16()];
    for (int index = 0; index < binaryFlags.length; index++) {
      int code = message.readUnsignedInt16();
      if (code > 1) {
        throw Message.createViolation("unsupported format code: " + code);
      }
      binaryFlags[index] = code == 1;
    }
    return new FormatCodes(binaryFlags);
  }

  boolean isBinary(int index) {
    return binaryFlags.length > 0 && binaryFlags[binaryFlags.length == 1 ? 0 : index];
  }

  boolean hasCodePerValue() {
    return binaryFlags.length > 1;
  }

  void requireValueCount(int valueCount, String valueKind) {
    if (hasCodePerValue() && binaryFlags.length != valueCount) {
      throw Message.createViolation(
          "bind message has %s %s formats but the statement has %s %ss"
              .formatted(binaryFlags.length, valueKind, valueCount, valueKind));
    }
  }
}
