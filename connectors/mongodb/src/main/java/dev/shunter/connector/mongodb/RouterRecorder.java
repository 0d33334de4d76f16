package dev.shunter.connector.mongodb;

import com.mongodb.event.CommandListener;
import com.mongodb.event.CommandStartedEvent;
import java.util.function.Supplier;
import org.bson.types.ObjectId;
import org.jspecify.annotations.Nullable;

/** Records which router behind a load balancer received the latest command of a call. */
final class RouterRecorder {
  private static final ScopedValue<RouterRecorder> CURRENT = ScopedValue.newInstance();

  /** The driver calls it in the thread that sends the command. */
  static final CommandListener LISTENER =
      new CommandListener() {
        @Override
        public void commandStarted(CommandStartedEvent event) {
          if (CURRENT.isBound()) {
            CURRENT.get().routerId = event.getConnectionDescription().getServiceId();
          }
        }
      };

  private volatile @Nullable ObjectId routerId;

  <T extends @Nullable Object> T runCall(Supplier<T> call) {
    return ScopedValue.where(CURRENT, this).call(call::get);
  }

  /** Returns null before the first command, and without a load balancer. */
  @Nullable ObjectId findRouterId() {
    return routerId;
  }
}
