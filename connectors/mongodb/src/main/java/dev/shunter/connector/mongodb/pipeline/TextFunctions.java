package dev.shunter.connector.mongodb.pipeline;

import static dev.shunter.connector.mongodb.pipeline.Template.createCall;
import static dev.shunter.connector.mongodb.pipeline.Template.createDocument;

import java.util.List;

/** The functions of text, by code point. MongoDB's case functions cover only ASCII. */
final class TextFunctions {
  private TextFunctions() {}

  static Template translateCall(String name, List<Operand> arguments) {
    Template result =
        translateWithoutNulls(name, arguments.stream().map(Operand::getValue).toList());
    for (Operand argument : arguments) {
      result = argument.guardNull(result);
    }
    return result;
  }

  private static Template translateWithoutNulls(String name, List<Template> values) {
    // A constant NULL is folded even where a guard excludes it.
    Template text = createCall("$ifNull", values.getFirst(), "");
    Template last = values.getLast();
    Template length = createCall("$strLenCP", text);
    return switch (name + "/" + values.size()) {
      case "||/2" -> createCall("$concat", text, last);
      case "length/1", "char_length/1", "character_length/1" -> length;
      case "octet_length/1" -> createCall("$strLenBytes", text);
      case "btrim/1" -> trimSpaces("$trim", text);
      case "ltrim/1" -> trimSpaces("$ltrim", text);
      case "rtrim/1" -> trimSpaces("$rtrim", text);
      case "strpos/2", "position/2" -> createCall("$add", findText(text, last), 1);
      case "starts_with/2" -> createCall("$eq", findText(text, last), 0);
      case "left/2" -> sliceText(text, Template.create(0), countCharacters(length, last));
      case "right/2" ->
          sliceText(text, createCall("$subtract", length, countCharacters(length, last)), length);
      case "substring/2", "substr/2" -> sliceText(text, createCall("$subtract", last, 1), length);
      case "substring/3", "substr/3" -> {
        Template start = createCall("$subtract", values.get(1), 1);
        Template count = NumberFunctions.requireValue(last, value -> createCall("$gte", value, 0));
        yield sliceText(text, start, createCall("$add", start, count));
      }
      case "replace/3" ->
          createCall(
              "$cond",
              createCall("$eq", values.get(1), ""),
              text,
              createDocument(
                  "$replaceAll",
                  createDocument("input", text, "find", values.get(1), "replacement", last)));
      default -> throw new UnsupportedException();
    };
  }

  private static Template trimSpaces(String operator, Template text) {
    return createDocument(operator, createDocument("input", text, "chars", " "));
  }

  private static Template findText(Template text, Template part) {
    return createCall(
        "$cond", createCall("$eq", part, ""), 0, createCall("$indexOfCP", text, part));
  }

  /** A negative count means all but that many. */
  private static Template countCharacters(Template length, Template count) {
    return createCall(
        "$cond", createCall("$lt", count, 0), createCall("$add", length, count), count);
  }

  /** Returns the characters between two zero-based offsets, which may lie outside the text. */
  private static Template sliceText(Template text, Template start, Template end) {
    Template first = createCall("$max", start, 0);
    Template count = createCall("$max", createCall("$subtract", end, first), 0);
    return createCall("$substrCP", text, first, createCall("$min", count, Integer.MAX_VALUE));
  }
}
