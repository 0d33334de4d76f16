package dev.shunter.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.ByteOutput;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** The values of {@code client_encoding}: UTF-8, and the single-byte encodings of terminals. */
public enum ClientEncoding {
  UTF8("UTF-8"),
  /** No conversion, as in PostgreSQL. */
  SQL_ASCII("UTF-8"),
  LATIN1("ISO-8859-1"),
  LATIN2("ISO-8859-2"),
  LATIN9("ISO-8859-15"),
  WIN1250("windows-1250"),
  WIN1251("windows-1251"),
  WIN1252("windows-1252"),
  WIN1253("windows-1253"),
  WIN1254("windows-1254"),
  WIN1257("windows-1257");

  private final Charset charset;

  ClientEncoding(String charsetName) {
    charset = Charset.forName(charsetName);
  }

  /** Ignores case and punctuation in {@code name}, as PostgreSQL does. */
  public static Optional<ClientEncoding> findByName(String name) {
    String spelling =
        name.toUpperCase(Locale.ROOT).replaceAll("[^A-Z0-9]", "").replace("UNICODE", "UTF8");
    return Arrays.stream(values())
        .filter(encoding -> encoding.name().replace("_", "").equals(spelling))
        .findFirst();
  }

  Charset getCharset() {
    return charset;
  }

  boolean isUtf8() {
    return this == UTF8 || this == SQL_ASCII;
  }

  /** Decodes a client's text, rejecting null bytes and malformed sequences. */
  String decodeText(byte[] bytes, int start, int byteCount) {
    String text = new String(bytes, start, byteCount, charset);
    try {
      if (text.indexOf('\uFFFD') >= 0) {
        charset.newDecoder().decode(ByteBuffer.wrap(bytes, start, byteCount));
      }
      if (text.indexOf(0) < 0) {
        return text;
      }
    } catch (CharacterCodingException _) {
      // Reported below.
    }
    throw new SqlException(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        "invalid byte sequence for encoding \"" + this + "\"");
  }

  /** Appends UTF-8 text in this encoding, or throws if a character does not exist in it. */
  void transcodeText(ByteOutput utf8Text, ByteOutput output) {
    output.writeBytes(encodeText(new String(utf8Text.getArray(), 0, utf8Text.size(), UTF_8)));
  }

  /** Throws SQLSTATE 22P05 if a character of {@code text} does not exist in this encoding. */
  byte[] encodeText(String text) {
    try {
      ByteBuffer bytes = charset.newEncoder().encode(CharBuffer.wrap(text));
      return Arrays.copyOf(bytes.array(), bytes.limit());
    } catch (CharacterCodingException _) {
      throw new SqlException(
          SqlState.UNTRANSLATABLE_CHARACTER,
          "the result has a character with no equivalent in encoding \"" + this + "\"");
    }
  }

  /** Tests whether the binary form of {@code type} is text that this encoding must convert. */
  boolean isConvertedInBinary(Type type) {
    if (isUtf8() || !containsText(type)) {
      return false;
    }
    if (!type.components().isEmpty() || type.kind() == TypeKind.JSONB) {
      throw SqlException.createUnsupported("the binary format of " + type + " in encoding " + this);
    }
    return true;
  }

  private static boolean containsText(Type type) {
    return Types.isString(type)
        || type.kind().isSentAsText()
        || type.kind() == TypeKind.JSON
        || type.kind() == TypeKind.JSONB
        || type.components().stream().anyMatch(ClientEncoding::containsText);
  }
}
