package dev.shunter.cluster.state;

import dev.shunter.cluster.Definitions;
import dev.shunter.cluster.state.Command.PermitLease;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * The replicated state apart from the model.
 *
 * @param trained the records that training has consumed
 * @param excluded those of them that training rejected, or that a republished model predates
 * @param incarnations per member, the incarnation that joined last
 * @param stagedModel the chunks so far of a model that an operator is republishing
 * @param formats the formats that members write
 * @param lostNames the removed members that may not know of their removal, and so may continue in a
 *     related cluster
 */
public record ControlState(
    Origin origin,
    View view,
    long version,
    BatchSet trained,
    BatchSet excluded,
    Map<String, Long> incarnations,
    Exploration exploration,
    List<byte[]> stagedModel,
    Formats formats,
    Definitions definitions,
    Set<String> lostNames) {

  public static final ControlState INITIAL =
      new ControlState(
          new Origin(0, new byte[0]),
          View.createInitial(ClusterId.NONE, List.of()),
          0,
          BatchSet.EMPTY,
          BatchSet.EMPTY,
          Map.of(),
          new Exploration(new PermitLease(0, 0, 0), false),
          List.of(),
          Formats.OLDEST,
          Definitions.EMPTY,
          Set.of());

  public ControlState {
    excluded = Objects.requireNonNullElse(excluded, BatchSet.EMPTY);
    formats = Objects.requireNonNullElse(formats, Formats.OLDEST);
    definitions = Objects.requireNonNullElse(definitions, Definitions.EMPTY);
    lostNames = Objects.requireNonNullElse(lostNames, Set.of());
  }

  /** The constants that are chosen when the cluster is created. */
  public record Origin(long creationMillis, byte[] hashKey) {}

  /** Who may grant permits, and whether an operator has paused them. */
  public record Exploration(PermitLease lease, boolean isPaused) {}

  /** Returns whether the model of {@code version} includes the record. */
  public boolean includesRecord(BatchId recordNumber) {
    return trained.contains(recordNumber) && !excluded.contains(recordNumber);
  }

  /** Returns the first state of the cluster that {@code firstView} begins. */
  public ControlState beginCluster(View firstView) {
    return withView(origin, firstView, Map.of());
  }

  ControlState withView(Origin newOrigin, View newView, Map<String, Long> newIncarnations) {
    return new ControlState(
        newOrigin,
        newView,
        newView.version(),
        trained,
        excluded,
        newIncarnations,
        exploration,
        stagedModel,
        formats,
        definitions,
        listLostNames(newView));
  }

  /** Before protocol format 3, no command could forget a name. */
  private Set<String> listLostNames(View newView) {
    Set<String> names = new TreeSet<>(lostNames);
    if (formats.hasCatalogProtocol()) {
      names.addAll(view.getMemberNames());
    }
    newView.getMemberNames().forEach(names::remove);
    return names;
  }

  public ControlState withoutLostNames(Set<String> forgottenNames) {
    Set<String> names = new TreeSet<>(lostNames);
    names.removeAll(forgottenNames);
    return new ControlState(
        origin,
        view,
        version,
        trained,
        excluded,
        incarnations,
        exploration,
        stagedModel,
        formats,
        definitions,
        names);
  }

  ControlState withNextVersion(BatchSet batches, BatchSet nextExcluded) {
    return new ControlState(
        origin,
        view,
        version + 1,
        trained.add(batches),
        nextExcluded,
        incarnations,
        exploration,
        stagedModel,
        formats,
        definitions,
        lostNames);
  }

  ControlState withPermitLease(PermitLease lease) {
    return withExploration(new Exploration(lease, exploration.isPaused()));
  }

  ControlState withExplorationPaused(boolean isPaused) {
    return withExploration(new Exploration(exploration.lease(), isPaused));
  }

  private ControlState withExploration(Exploration next) {
    return new ControlState(
        origin,
        view,
        version,
        trained,
        excluded,
        incarnations,
        next,
        stagedModel,
        formats,
        definitions,
        lostNames);
  }

  ControlState withStagedModel(List<byte[]> chunks) {
    return new ControlState(
        origin,
        view,
        version,
        trained,
        excluded,
        incarnations,
        exploration,
        chunks,
        formats,
        definitions,
        lostNames);
  }

  ControlState withFormats(Formats next) {
    return new ControlState(
        origin,
        view,
        version,
        trained,
        excluded,
        incarnations,
        exploration,
        stagedModel,
        next,
        definitions,
        lostNames);
  }

  ControlState withDefinitions(Definitions next) {
    return new ControlState(
        origin,
        view,
        version,
        trained,
        excluded,
        incarnations,
        exploration,
        stagedModel,
        formats,
        next,
        lostNames);
  }
}
