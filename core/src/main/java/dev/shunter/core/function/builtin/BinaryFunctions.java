package dev.shunter.core.function.builtin;

import static dev.shunter.core.error.SqlState.ARRAY_SUBSCRIPT_ERROR;
import static dev.shunter.core.error.SqlState.INVALID_PARAMETER_VALUE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.conversion.Bytes;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.text.Texts;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Hashes, encodings and the functions over bytea. */
final class BinaryFunctions {
  private static final int BASE64_LINE_LENGTH = 76;

  private static final int DIGEST_CHUNK_BYTE_COUNT = 64 << 10;

  private BinaryFunctions() {}

  static void defineAll(FunctionDefinitions fallible) {
    FunctionDefinitions total = fallible.withFailureMode(FailureMode.NEVER);
    total.define(
        "md5(text) text",
        (String text) -> HexFormat.of().formatHex(computeDigest("MD5", text.getBytes(UTF_8))));
    total.define(
        "md5(bytea) text", (byte[] bytes) -> HexFormat.of().formatHex(computeDigest("MD5", bytes)));
    for (String size : List.of("224", "256", "384", "512")) {
      total.define(
          "sha" + size + "(bytea) bytea", (byte[] bytes) -> computeDigest("SHA-" + size, bytes));
    }
    BitStrings.defineAll(fallible);
    Map.of("to_hex", 16, "to_oct", 8, "to_bin", 2)
        .forEach(
            (name, radix) -> {
              total.define(
                  name + "(int4) text",
                  (Long value) -> Integer.toUnsignedString(value.intValue(), radix));
              total.define(
                  name + "(int8) text", (Long value) -> Long.toUnsignedString(value, radix));
            });
    total
        .withVolatility(Volatility.VOLATILE)
        .defineBody("gen_random_uuid uuidv4() uuid", (_, _) -> UUID.randomUUID());
    total.define("length octet_length(bytea) int4", (byte[] bytes) -> bytes.length);
    total.define("bit_length(bytea) int4", (byte[] bytes) -> Byte.SIZE * bytes.length);
    total.define(
        "||(bytea, bytea) bytea",
        (byte[] left, byte[] right) -> Bytes.concatenate(List.of(left, right)));
    total.define(
        "substring substr(bytea, int4) bytea",
        (byte[] bytes, Long start) -> getRange(bytes, start, Long.MAX_VALUE));
    fallible.define(
        "substring substr(bytea, int4, int4) bytea",
        (byte[] bytes, Long start, Long length) ->
            getRange(bytes, start, start + TextFunctions.checkSubstringLength(length)));
    fallible.define(
        "get_byte(bytea, int4) int4",
        (byte[] bytes, Long index) -> {
          if (index < 0 || index >= bytes.length) {
            throw new SqlException(
                ARRAY_SUBSCRIPT_ERROR,
                "index " + index + " out of valid range, 0.." + (bytes.length - 1));
          }
          return bytes[index.intValue()] & 0xff;
        });
    fallible.define("encode(bytea, text) text", BinaryFunctions::encode);
    fallible.define("decode(text, text) bytea", BinaryFunctions::decode);
    fallible.define(
        "convert_to(text, name) bytea",
        (String text, String encoding) -> {
          checkEncoding(encoding);
          return text.getBytes(UTF_8);
        });
    fallible.define(
        "convert_from(bytea, name) text",
        (byte[] bytes, String encoding) -> {
          checkEncoding(encoding);
          return Bytes.decodeUtf8(ByteBuffer.wrap(bytes));
        });
  }

  private static byte[] computeDigest(String algorithm, byte[] bytes) {
    try {
      MessageDigest digest = MessageDigest.getInstance(algorithm);
      for (int offset = 0; offset < bytes.length; offset += DIGEST_CHUNK_BYTE_COUNT) {
        int length = Math.min(DIGEST_CHUNK_BYTE_COUNT, bytes.length - offset);
        WorkMeter.chargeLoop(length / 4);
        digest.update(bytes, offset, length);
      }
      return digest.digest();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK has no " + algorithm + " digest", e);
    }
  }

  private static byte[] getRange(byte[] bytes, long start, long end) {
    return Arrays.copyOfRange(
        bytes, Math.clamp(start - 1, 0, bytes.length), Math.clamp(end - 1, 0, bytes.length));
  }

  private static void checkEncoding(String encoding) {
    if (!List.of("utf8", "utf-8", "unicode").contains(Texts.toLowerCase(encoding))) {
      throw SqlException.createUnsupported("conversion with encoding \"" + encoding + "\"");
    }
  }

  private static String encode(byte[] bytes, String format) {
    Texts.checkLength(2L * bytes.length);
    return switch (Texts.toLowerCase(format)) {
      case "hex" -> HexFormat.of().formatHex(bytes);
      case "base64" -> {
        boolean fillsLastLine =
            bytes.length > 0 && bytes.length % (BASE64_LINE_LENGTH / 4 * 3) == 0;
        yield Base64.getMimeEncoder(BASE64_LINE_LENGTH, new byte[] {'\n'}).encodeToString(bytes)
            + (fillsLastLine ? "\n" : "");
      }
      case "escape" -> {
        StringBuilder text = new StringBuilder();
        for (byte value : bytes) {
          text.append(
              value <= 0
                  ? "\\%03o".formatted(value)
                  : value == '\\' ? "\\\\" : Character.toString(value));
        }
        yield text.toString();
      }
      default -> throw createFormatError(format);
    };
  }

  private static byte[] decode(String text, String format) {
    return switch (Texts.toLowerCase(format)) {
      case "hex" -> Bytes.parseHex(text);
      case "escape" -> Bytes.parseEscaped(text);
      case "base64" -> {
        String symbols = text.replaceAll("[ \t\r\n]", "");
        try {
          if (symbols.length() % 4 != 0) {
            throw new IllegalArgumentException("the length is not a multiple of 4");
          }
          yield Base64.getDecoder().decode(symbols);
        } catch (IllegalArgumentException e) {
          throw new SqlException(
              INVALID_PARAMETER_VALUE, "invalid base64 sequence: " + e.getMessage(), e);
        }
      }
      default -> throw createFormatError(format);
    };
  }

  private static SqlException createFormatError(String format) {
    return new SqlException(INVALID_PARAMETER_VALUE, "unrecognized encoding: \"" + format + "\"");
  }
}
