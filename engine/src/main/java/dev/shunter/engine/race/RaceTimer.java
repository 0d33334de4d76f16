package dev.shunter.engine.race;

import dev.shunter.planner.race.Race;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Fires the timers of running races. One scan per tick costs less than one timer per query. */
final class RaceTimer implements AutoCloseable {
  private static final long TICK_MILLIS = 5;

  private final Set<Race> races = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService ticker =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("race-timer").daemon().factory());

  RaceTimer() {
    var _ =
        ticker.scheduleWithFixedDelay(
            this::fireDueTimers, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  void addRace(Race race) {
    races.add(race);
  }

  void removeRace(Race race) {
    races.remove(race);
  }

  @Override
  public void close() {
    ticker.shutdownNow();
  }

  private void fireDueTimers() {
    long nowNanos = System.nanoTime();
    for (Race race : races) {
      if (race.getTimerDelayNanos(nowNanos) <= 0) {
        Thread.startVirtualThread(race::handleTimer);
      }
    }
  }
}
