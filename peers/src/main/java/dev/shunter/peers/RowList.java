package dev.shunter.peers;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.text.Texts;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects records, whose memory stays reserved for the current statement until its scan ends. */
public final class RowList<R> {
  private static final int COMPONENT_BYTE_COUNT = 24;

  private final List<R> rows = new ArrayList<>();
  private final List<Method> textAccessors;
  private final long fixedByteCount;
  private long byteCount;

  public RowList(Class<?> recordClass) {
    RecordComponent[] components = recordClass.getRecordComponents();
    fixedByteCount = (long) COMPONENT_BYTE_COUNT * components.length;
    textAccessors =
        Arrays.stream(components)
            .filter(component -> component.getType() == String.class)
            .map(RecordComponent::getAccessor)
            .toList();
    textAccessors.forEach(accessor -> accessor.setAccessible(true));
  }

  /** Raises 53200 if the statement has no memory left. */
  public void addRow(R row) {
    byteCount += fixedByteCount;
    try {
      for (Method accessor : textAccessors) {
        if (accessor.invoke(row) instanceof String text) {
          byteCount += Texts.estimateTextByteCount(text);
        }
      }
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot read a component of " + row, exception);
    }
    WorkMeter.requireTemporaryBytes(byteCount);
    rows.add(row);
  }

  public List<R> getRows() {
    return rows;
  }
}
