package io.signalbox.cli.pod;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Json;
import java.util.Optional;

/** A store node's pod, as the API server has it. Each call may throw a {@link CommandFailure}. */
final class StorePod {
  private static final int CONFLICT = 409;

  private final KubernetesApi api;
  private final String namespace;
  private final String name;
  private final String set;
  private final int ordinal;
  private Fate lastFate = Fate.SHUT_DOWN;
  private boolean isLockedOut;

  /** Why the kubelet is stopping its container. */
  enum Fate {
    /** The pod stays. Its probe has failed, or its machine is shutting down. */
    CONTAINER_ONLY,
    /** Another pod of its name will take over its volume. */
    REPLACED,
    /** The StatefulSet has shrunk. */
    SURPLUS,
    /** The whole store is to stop: it is scaled to zero, or uninstalled. */
    SHUT_DOWN
  }

  StorePod(KubernetesApi api, String namespace, String name) {
    if (!name.matches("[a-z0-9.-]+-[0-9]{1,4}") || !namespace.matches("[a-z0-9-]+")) {
      throw new CommandFailure("%s/%s is no pod of a StatefulSet".formatted(namespace, name));
    }
    this.api = api;
    this.namespace = namespace;
    this.name = name;
    this.set = name.substring(0, name.lastIndexOf('-'));
    this.ordinal = Integer.parseInt(name.substring(set.length() + 1));
  }

  Fate fate() {
    KubernetesApi.Answer wanted =
        api.get("/apis/apps/v1/namespaces/%s/statefulsets/%s".formatted(namespace, set));
    // An uninstall takes the service account and its rights too. But to a pod that has been
    // waiting,
    // the same answer may mean that its token has expired.
    isLockedOut = wanted.status() == 401 || wanted.status() == 403;
    if (!isLockedOut) {
      lastFate = wanted.status() == 404 ? Fate.SHUT_DOWN : fateIn(wanted);
    }
    return lastFate;
  }

  /** Whether the API server refused the last question. It then takes no turns. */
  boolean isLockedOut() {
    return isLockedOut;
  }

  private Fate fateIn(KubernetesApi.Answer wanted) {
    int replicas = Integer.parseInt(wanted.orThrow().text("spec", "replicas").orElse("1"));
    if (replicas == 0 || isBeingDeleted(wanted)) {
      return Fate.SHUT_DOWN;
    } else if (!isBeingDeleted(pod(name).orThrow())) {
      return Fate.CONTAINER_ONLY;
    }
    return ordinal < replicas ? Fate.REPLACED : Fate.SURPLUS;
  }

  /**
   * Takes the one turn to stop, or else tells which pod has it. The turn is a line in a ConfigMap,
   * which is changed only if nobody else has changed it, and it ends when its pod is gone.
   */
  Optional<String> takeTurn() {
    if (isLockedOut) {
      return Optional.empty();
    }
    KubernetesApi.Answer turn = api.get(turnPath()).orThrow();
    String uid = pod(name).orThrow().text("metadata", "uid").orElseThrow();
    String holder = turn.text("data", "pod").orElse("");
    String holdersUid = turn.text("data", "uid").orElse("");
    if (holdersUid.equals(uid)) {
      return Optional.empty();
    } else if (holder.matches("[a-z0-9.-]+") && exists(holder, holdersUid)) {
      return Optional.of(holder);
    }
    return writeTurn(turn, name, uid) ? Optional.empty() : Optional.of("another pod");
  }

  /** Harmless if it does not have it. */
  void giveUpTurn() {
    if (isLockedOut) {
      return;
    }
    KubernetesApi.Answer turn = api.get(turnPath()).orThrow();
    if (turn.text("data", "pod").equals(Optional.of(name))) {
      var _ = writeTurn(turn, "", "");
    }
  }

  private boolean exists(String other, String uid) {
    KubernetesApi.Answer pod = pod(other);
    return pod.status() != 404 && pod.orThrow().text("metadata", "uid").equals(Optional.of(uid));
  }

  private boolean writeTurn(KubernetesApi.Answer before, String pod, String uid) {
    String version = before.text("metadata", "resourceVersion").orElseThrow();
    KubernetesApi.Answer answer =
        api.send(
            "PATCH",
            turnPath(),
            "{\"metadata\": {\"resourceVersion\": %s}, \"data\": {\"pod\": %s, \"uid\": %s}}"
                .formatted(Json.string(version), Json.string(pod), Json.string(uid)));
    return answer.status() != CONFLICT && answer.orThrow().isOk();
  }

  private String turnPath() {
    return "/api/v1/namespaces/%s/configmaps/%s-turn".formatted(namespace, set);
  }

  private KubernetesApi.Answer pod(String named) {
    return api.get("/api/v1/namespaces/%s/pods/%s".formatted(namespace, named));
  }

  private static boolean isBeingDeleted(KubernetesApi.Answer object) {
    return object.text("metadata", "deletionTimestamp").isPresent();
  }
}
