package io.signalbox.cli.pod;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Json;
import java.util.Optional;

/** A store node's pod, as the API server has it. Each call may throw a {@link CommandFailure}. */
final class StorePod {
  private static final int CONFLICT = 409;

  private final Api api;
  private final String namespace;
  private final String name;
  private final String set;
  private final int ordinal;
  private Fate lastFate = Fate.REPLACED;
  private boolean isLockedOut;
  private boolean isOrphaned;

  /** As {@link KubernetesApi#send}. */
  interface Api {
    KubernetesApi.Answer send(String method, String path, String json);
  }

  /** Why the kubelet is stopping its container. */
  enum Fate {
    /** The pod stays. Its probe has failed, or its machine is shutting down. */
    CONTAINER_ONLY,
    /** Another pod of its name will take over its volume. */
    REPLACED,
    /** The StatefulSet has shrunk. */
    SURPLUS,
    /**
     * The whole store is to stop: it is scaled to zero or uninstalled, or its namespace is deleted.
     */
    SHUT_DOWN
  }

  StorePod(Api api, String namespace, String name) {
    if (!name.matches("[a-z0-9.-]+-[0-9]{1,4}") || !namespace.matches("[a-z0-9-]+")) {
      throw new CommandFailure("%s/%s is no pod of a StatefulSet".formatted(namespace, name));
    }
    this.api = api;
    this.namespace = namespace;
    this.name = name;
    this.set = name.substring(0, name.lastIndexOf('-'));
    this.ordinal = Integer.parseInt(name.substring(set.length() + 1));
  }

  /** The last that the API server has told. Until it has, the pod is taken to be replaced. */
  Fate fate() {
    KubernetesApi.Answer wanted =
        get("/apis/apps/v1/namespaces/%s/statefulsets/%s".formatted(namespace, set));
    isLockedOut = wanted.status() == 401 || wanted.status() == 403;
    if (!isLockedOut) {
      lastFate = fateIn(wanted);
    }
    return lastFate;
  }

  /**
   * Whether the API server refused the last question. An uninstall takes the service account and
   * its rights. But a token may also expire, and an API server that is starting may not know it.
   */
  boolean isLockedOut() {
    return isLockedOut;
  }

  /** Whether its StatefulSet was deleted without it. That may be made anew, or never. */
  boolean isOrphaned() {
    return isOrphaned;
  }

  private Fate fateIn(KubernetesApi.Answer wanted) {
    KubernetesApi.Answer own = pod(name).orThrow();
    boolean isSetGone = wanted.status() == 404 || isBeingDeleted(wanted.orThrow());
    // The pods lose their owner before the set loses this finalizer.
    isOrphaned =
        isSetGone
            && (listed(own, "ownerReferences").isEmpty()
                || listed(wanted, "finalizers").contains(new JsonPrimitive("orphan")));
    int replicas = Integer.parseInt(wanted.text("spec", "replicas").orElse("1"));
    // A namespace's pods are deleted first, and its other objects only once they are gone.
    boolean isNamespaceGoing = isBeingDeleted(get("/api/v1/namespaces/" + namespace));
    if (isNamespaceGoing || (isSetGone ? !isOrphaned : replicas == 0)) {
      return Fate.SHUT_DOWN;
    } else if (!isBeingDeleted(own)) {
      return Fate.CONTAINER_ONLY;
    } else if (isOrphaned) {
      return lastFate;
    }
    return ordinal < replicas ? Fate.REPLACED : Fate.SURPLUS;
  }

  /**
   * Takes the one turn to stop, or else tells which pod has it. The turn is a line in a ConfigMap,
   * which is changed only if nobody else has changed it, and it ends when its pod is gone.
   */
  Optional<String> takeTurn() {
    KubernetesApi.Answer turn = get(turnPath()).orThrow();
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
    KubernetesApi.Answer turn = get(turnPath()).orThrow();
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
    return get("/api/v1/namespaces/%s/pods/%s".formatted(namespace, named));
  }

  private KubernetesApi.Answer get(String path) {
    return api.send("GET", path, "");
  }

  private static JsonArray listed(KubernetesApi.Answer object, String field) {
    return object.body().get("metadata") instanceof JsonObject metadata
            && metadata.get(field) instanceof JsonArray list
        ? list
        : new JsonArray();
  }

  private static boolean isBeingDeleted(KubernetesApi.Answer object) {
    return object.text("metadata", "deletionTimestamp").isPresent();
  }
}
