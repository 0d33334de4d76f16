package dev.shunter.cluster.state;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.VersionedModel;
import dev.shunter.cluster.state.Command.ChangeDefinitions;
import dev.shunter.cluster.state.Command.ForgetLostName;
import dev.shunter.cluster.state.Command.Join;
import dev.shunter.cluster.state.Command.JoinBase;
import dev.shunter.cluster.state.Command.PermitLease;
import dev.shunter.cluster.state.Command.Publish;
import dev.shunter.cluster.state.Command.RestoreModel;
import dev.shunter.cluster.state.Command.SetExplorationPaused;
import dev.shunter.cluster.state.Command.SetFormats;
import dev.shunter.cluster.state.Command.SetMembers;
import dev.shunter.cluster.state.Command.SetRivals;
import dev.shunter.cluster.state.Command.StageModel;
import dev.shunter.cluster.state.ControlState.Origin;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The immutable result of applying a prefix of the Raft log.
 *
 * @param publication the last entry, if it published a delta or changed the definitions
 */
public record AppliedState<M>(
    ControlState control, VersionedModel<M> model, @Nullable Command publication) {
  private static final long MILLIS_PER_UNVERIFIED_VERSION = 100;

  private AppliedState(ControlState control, VersionedModel<M> model) {
    this(control, model, null);
  }

  public static <M> AppliedState<M> create(ControlState control, M model) {
    return new AppliedState<>(control, new VersionedModel<>(control.version(), model));
  }

  public long getVersion() {
    return control.version();
  }

  public int getWriteFormat() {
    return control.formats().application();
  }

  public byte[] encodeModel(ModelMachine<M> machine) {
    return machine.encodeModel(model.model(), getWriteFormat());
  }

  /** Returns the first state of the cluster that {@code view} begins. */
  public AppliedState<M> beginCluster(View view) {
    return create(control.beginCluster(view), model.model());
  }

  public AppliedState<M> applyCommand(Command command, ModelMachine<M> machine) {
    return switch (command) {
      case Join join -> create(applyJoin(join), model.model());
      case Publish publish -> applyPublish(publish, machine);
      case SetFormats change -> create(applySetFormats(change), model.model());
      case ChangeDefinitions change -> applyChangeDefinitions(change);
      case PermitLease lease -> new AppliedState<>(control.withPermitLease(lease), model);
      case SetMembers change -> new AppliedState<>(applySetMembers(change), model);
      case SetRivals change -> create(applySetRivals(change), model.model());
      case ForgetLostName(String name) ->
          new AppliedState<>(control.withoutLostNames(Set.of(name)), model);
      case SetExplorationPaused pause ->
          new AppliedState<>(control.withExplorationPaused(pause.isPaused()), model);
      case StageModel stage -> new AppliedState<>(applyStageModel(stage), model);
      case RestoreModel restore -> applyRestoreModel(restore, machine);
    };
  }

  private ControlState applyJoin(Join join) {
    View view = control.view();
    if (view.foundingId() == 0) {
      return control
          .withFormats(join.formats())
          .withView(
              new Origin(join.wallMillis(), join.hashKey()),
              new View(
                  join.incarnation(), 1, 0, join.members(), Set.of(), RecoveryId.NONE, Set.of()),
              Map.of(join.name(), join.incarnation()));
    }
    Map<String, Long> incarnations = new HashMap<>(control.incarnations());
    Long previous = incarnations.put(join.name(), join.incarnation());
    if (!view.hasMember(join.name()) || (previous != null && previous == join.incarnation())) {
      return control;
    }
    // A delayed proposal must not displace an incarnation that has joined since.
    if (control.formats().hasCatalogProtocol()
        && join.base() instanceof JoinBase base
        && base.epoch() < view.epoch()
        && previous != null
        && previous != base.incarnation()) {
      return control;
    }
    long epoch = view.epoch() + 1;
    long version = control.version();
    if (!join.isVerified()) {
      long ageMillis = join.wallMillis() - control.origin().creationMillis();
      epoch = Math.max(epoch, ageMillis);
      version = Math.max(version, ageMillis / MILLIS_PER_UNVERIFIED_VERSION);
    }
    List<Member> members = new ArrayList<>(view.members());
    for (Member configured : join.members()) {
      if (configured.name().equals(join.name())) {
        members.set(view.getMemberNames().indexOf(join.name()), configured);
      }
    }
    // A forced recovery from empty disks has no hash key.
    Origin origin =
        control.origin().hashKey().length == 0 ? new Origin(0, join.hashKey()) : control.origin();
    return control.withView(origin, view.createSuccessor(epoch, version, members), incarnations);
  }

  private ControlState applySetFormats(SetFormats change) {
    return change.baseEpoch() != control.view().epoch()
            || control.formats().includes(change.formats())
        ? control
        : control.withFormats(change.formats()).withNextVersion(BatchSet.EMPTY, control.excluded());
  }

  private AppliedState<M> applyChangeDefinitions(ChangeDefinitions change) {
    if (change.baseRevision() != control.definitions().getRevision()) {
      return this;
    }
    ControlState next =
        control
            .withDefinitions(
                control.definitions().applyChanges(change.revision(), change.changes()))
            .withNextVersion(BatchSet.EMPTY, control.excluded());
    return new AppliedState<>(next, new VersionedModel<>(next.version(), model.model()), change);
  }

  private ControlState applySetMembers(SetMembers change) {
    View view = control.view();
    if (change.baseEpoch() != view.epoch()) {
      return control;
    }
    View next = view.createSuccessor(view.epoch() + 1, control.version(), change.members());
    Map<String, Long> incarnations = new HashMap<>(control.incarnations());
    incarnations.keySet().retainAll(next.getMemberNames());
    return control.withView(control.origin(), next, incarnations);
  }

  private ControlState applySetRivals(SetRivals change) {
    View view = control.view();
    if (change.baseEpoch() != view.epoch()) {
      return control;
    }
    View next =
        view.createSuccessor(
            Math.max(view.epoch() + 1, change.minimumCounter()),
            Math.max(control.version(), change.minimumCounter()),
            view.members());
    return control.withView(
        control.origin(), next.withRivalNames(change.names()), control.incarnations());
  }

  private ControlState applyStageModel(StageModel stage) {
    List<byte[]> chunks =
        new ArrayList<>(stage.chunkIndex() == 0 ? List.of() : control.stagedModel());
    chunks.add(stage.chunk());
    return control.withStagedModel(chunks);
  }

  private AppliedState<M> applyRestoreModel(RestoreModel restore, ModelMachine<M> machine) {
    var output = new ByteArrayOutputStream();
    control.stagedModel().forEach(output::writeBytes);
    byte[] encoded = output.toByteArray();
    ControlState cleared = control.withStagedModel(List.of());
    var checksum = new CRC32C();
    checksum.update(encoded);
    return (int) checksum.getValue() == restore.checksum()
        ? create(
            cleared.withNextVersion(BatchSet.EMPTY, control.trained().subtract(restore.included())),
            machine.decodeModel(encoded))
        : new AppliedState<>(cleared, model);
  }

  private AppliedState<M> applyPublish(Publish publish, ModelMachine<M> machine) {
    if (publish.baseVersion() != control.version()) {
      return this;
    }
    ControlState next =
        control.withNextVersion(publish.batches(), control.excluded().add(publish.rejected()));
    byte[] delta = publish.delta();
    M nextModel =
        delta == null ? model.model() : machine.applyDelta(model.model(), next.version(), delta);
    return new AppliedState<>(next, new VersionedModel<>(next.version(), nextModel), publish);
  }
}
