package io.signalbox.history.load;

import io.signalbox.history.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The workload's tree. It is small, so that clients contend, and each part has its purpose. */
record Paths(String root, int clients, RandomGenerator random) {
  private static final int HOT = 3;
  private static final int COOL = 40;
  private static final int LOCKS = 6;
  private static final int NESTS = 2;
  private static final int BINS = 2;

  /** So many names of this length make the official client split its watch list. */
  static final int HOARD = 140;

  private static final int HOARD_NAME_CHARACTERS = 1000;

  /** What must exist before the clients start, parents first. */
  List<String> fixtures() {
    List<String> paths = new ArrayList<>(List.of(root));
    for (String name :
        List.of(
            "hot", "flicker", "cool", "nests", "queue", "locks", "members", "slots", "hoard",
            "bins")) {
      paths.add(root + "/" + name);
    }
    for (int i = 0; i < HOT; i++) {
      paths.add(root + "/hot/" + i);
    }
    for (int i = 0; i < LOCKS; i++) {
      paths.add(root + "/locks/" + i);
    }
    paths.add(office());
    paths.add(vault());
    for (int client = 0; client < clients; client++) {
      paths.add(members(client));
      paths.add(slots(client));
    }
    return paths;
  }

  /** The same for a subtree whose quota has room for two of its four {@linkplain #job jobs}. */
  List<Step> quotaFixtures() {
    String quota = "/zookeeper/quota" + root;
    List<Step> steps = new ArrayList<>();
    for (String path :
        List.of(root + "/jobs", root + "/jobs/0", root + "/jobs/1", quota, quota + "/jobs")) {
      steps.add(Step.create(path, path, Step.PERSISTENT));
    }
    steps.add(Step.create(quota + "/jobs/zookeeper_limits", "countHardLimit=5", Step.PERSISTENT));
    return steps;
  }

  /** Writes in different directories of that subtree have only the quota in common. */
  String job(int directory) {
    return root + "/jobs/" + directory + "/" + random.nextInt(2);
  }

  /** A register that everybody writes and watches. */
  String hot() {
    return root + "/hot/" + random.nextInt(HOT);
  }

  /** A name that everybody creates, deletes and watches. */
  String flicker() {
    return root + "/flicker/" + random.nextInt(2);
  }

  /** A name that comes and goes now and then, and has few watchers. */
  String cool() {
    return root + "/cool/" + random.nextInt(COOL);
  }

  /** A parent that comes and goes. */
  String nest() {
    return root + "/nests/" + random.nextInt(NESTS);
  }

  /** Where the containers and TTL nodes are. */
  String bins() {
    return root + "/bins";
  }

  /** One of those that everybody uses. */
  String bin(boolean isContainer) {
    return bins() + (isContainer ? "/container-" : "/ttl-") + random.nextInt(BINS);
  }

  /** Its ACL keeps changing. It lies beside the root, where no recursive watch reaches it. */
  String vault() {
    return root + "-vault";
  }

  /** What the {@link SlowListener} watches. It too lies beside the root. */
  String listened() {
    return root + "-listened";
  }

  String queue() {
    return root + "/queue";
  }

  String lock() {
    return root + "/locks/" + random.nextInt(LOCKS);
  }

  /** A lock that is held for long, as a leader holds its own. */
  String office() {
    return root + "/locks/office";
  }

  /** Where a client keeps ephemerals for as long as its session lasts. */
  String members(int client) {
    return root + "/members/" + client;
  }

  String anyMembers() {
    return members(random.nextInt(clients));
  }

  /** Where a client's multis leave their mark. */
  String slots(int client) {
    return root + "/slots/" + client;
  }

  String hoard(int index) {
    return root + "/hoard/" + "h".repeat(HOARD_NAME_CHARACTERS) + index;
  }

  /** Now and then everything. */
  String anySubtree() {
    return switch (random.nextInt(12)) {
      case 0 -> root;
      case 1, 2 -> root + "/hot";
      case 3 -> root + "/nests";
      case 4 -> root + "/members";
      case 5 -> bins();
      case 6, 7 -> anyNode();
      default -> anyParent();
    };
  }

  String anyNode() {
    return switch (random.nextInt(6)) {
      case 0, 1 -> hot();
      case 2 -> flicker();
      case 3 -> nest();
      default -> cool();
    };
  }

  String anyParent() {
    return switch (random.nextInt(8)) {
      case 0 -> queue();
      case 1 -> root + "/flicker";
      case 2 -> root + "/cool";
      case 3 -> nest();
      default -> anyMembers();
    };
  }
}
