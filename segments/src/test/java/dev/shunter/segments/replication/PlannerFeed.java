package dev.shunter.segments.replication;

import com.google.common.reflect.Reflection;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.PartRights;
import dev.shunter.core.connector.TableChanges;
import dev.shunter.segments.table.BackendAccess;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;

/**
 * One planner's access to a {@link ModelBackend}. Its feed has only the changes since the first
 * barrier after it was stopped.
 */
final class PlannerFeed implements InvocationHandler {
  private interface Access extends BackendAccess, Connector, CopySource, PartRights {}

  final BackendAccess access = Reflection.newProxy(Access.class, this);
  private final ModelBackend backend;
  private final boolean hidesLateStart;
  private ModelBackend.Index start;

  /** {@code hidesLateStart} omits the changes before the start, instead of reporting a gap. */
  PlannerFeed(ModelBackend backend, boolean hidesLateStart) {
    this.backend = backend;
    this.hidesLateStart = hidesLateStart;
  }

  boolean isRunning() {
    return start != null;
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    switch (method.getName()) {
      case "getConnector", "getCopySource", "findCopySource" -> {
        return proxy;
      }
      case "stopFeed" -> start = null;
      case "readBarrier" ->
          start = isRunning() ? start : new ModelBackend.Index(backend.history.getLastIndex());
      case "readChanges" -> {
        if (!isRunning() || start.compareTo((ModelBackend.Index) arguments[2]) > 0) {
          if (!isRunning() || !hidesLateStart) {
            return TableChanges.Gap.RESET;
          }
          arguments[2] = start;
        }
      }
      default -> {}
    }
    try {
      return method.invoke(backend, arguments);
    } catch (InvocationTargetException failure) {
      throw failure.getCause();
    }
  }
}
