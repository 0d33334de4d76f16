package dev.shunter.model.codec;

import dev.shunter.model.SchemaFacts;

/** The encoding of schema facts, in both observations and models. Format 2 holds none. */
final class SchemaFactsCodec {
  private SchemaFactsCodec() {}

  static void writeFacts(BinaryWriter output, SchemaFacts facts) {
    if (output.getFormatVersion() >= 3) {
      output.writeList(
          facts.factsByBackend().entrySet(),
          entry -> {
            output.writeText(entry.getKey());
            output.writeList(entry.getValue(), output::writeText);
          });
    }
  }

  static SchemaFacts readFacts(BinaryReader input) {
    if (input.getFormatVersion() < 3) {
      return SchemaFacts.NONE;
    }
    return input
        .readList(() -> SchemaFacts.create(input.readText(), input.readList(input::readText)))
        .stream()
        .reduce(SchemaFacts.NONE, SchemaFacts::merge);
  }
}
