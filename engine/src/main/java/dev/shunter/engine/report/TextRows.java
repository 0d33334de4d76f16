package dev.shunter.engine.report;

import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.core.vector.ObjectVector;
import java.util.Iterator;
import java.util.List;

/** A result of one column of text or json. */
public record TextRows(List<String> values) implements BatchSource {
  @Override
  public long getRowCount() {
    return values.size();
  }

  @Override
  public Iterator<Batch> readBatches() {
    return List.of(
            new Batch(List.of(new ObjectVector(values.toArray(), values.size())), values.size()))
        .iterator();
  }

  @Override
  public void close() {}
}
