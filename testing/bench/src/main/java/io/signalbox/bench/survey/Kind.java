package io.signalbox.bench.survey;

import java.util.Locale;

/** The survey's workloads. Each has a number of clients, and up to two numbers of its own. */
enum Kind {
  WARM(":SECONDS", "sets, gets, creates, lists and locks for so long, and is not timed"),
  SET(":BYTES", "sets a znode of its own"),
  GET(":BYTES", "gets a znode of its own"),
  MIX(":BYTES", "nine gets to a set"),
  EXISTS("", "asks for the Stat of a znode"),
  SYNC("", "syncs"),
  GETACL("", "reads an ACL"),
  SETACL("", "replaces an ACL"),
  CREATE(":BYTES", "creates and deletes a znode, under one parent"),
  EPHEMERAL(":BYTES", "the same with an ephemeral"),
  SEQUENTIAL(":BYTES", "the same with a sequential znode"),
  EPHEMERALS(":COUNT", "lists its session's ephemerals"),
  COUNTER("", "reads one shared znode, and sets it at that version"),
  CHURN("", "opens a session, creates an ephemeral, and closes"),
  LOCK(":LOCKS", "takes and releases a Curator mutex"),
  PSET(":BYTES:DEPTH", "sets in a pipeline"),
  PGET(":BYTES:DEPTH", "gets in a pipeline"),
  ACLSET(":BYTES:DEPTH", "pset, with a login and an ACL of five entries"),
  ACLGET(":BYTES:DEPTH", "pget, in the same way"),
  PCREATE(":BYTES:DEPTH", "creates in a pipeline, and then deletes"),
  DEEP(":LEVELS:DEPTH", "pcreate, so many levels down"),
  BESIDE(":BYTES:DEPTH", "pcreate, beside a client that sets two large znodes each second"),
  MULTI(":BYTES:OPS", "sets in a multi"),
  MULTIGET(":BYTES:OPS", "gets in a multi"),
  MULTICREATE(":BYTES:OPS", "creates in a multi, and deletes in the next"),
  LIST(":CHILDREN", "lists one shared znode"),
  RELIST(":CHILDREN", "replaces a child of a znode of its own, and lists that"),
  COUNT(":CHILDREN", "getAllChildrenNumber of a flat directory"),
  COUNTTREE(":FANOUT:LEVELS", "getAllChildrenNumber of a tree"),
  WIDE(":CHILDREN", "create, under a parent with so many other children"),
  WATCH(":BYTES:DEPTH", "sets new watches in a pipeline, and fires them by creates"),
  ADDWATCH("", "adds a persistent watch, and removes it"),
  PERSISTENT(":WATCHERS:DEPTH", "pset, which so many recursive watchers must hear"),
  CACHE(":ZNODES:DEPTH", "a new session reads and watches so many znodes"),
  CLICKHOUSE(":RATE", "so many calls a second in all, on time: 3 multis, 4 gets, 2 lists of 1,000");

  private final String sizes;
  private final String purpose;

  Kind(String sizes, String purpose) {
    this.sizes = sizes;
    this.purpose = purpose;
  }

  int sizeCount() {
    return (int) sizes.chars().filter(letter -> letter == ':').count();
  }

  String form() {
    return name().toLowerCase(Locale.ROOT) + ":CLIENTS" + sizes;
  }

  String purpose() {
    return purpose;
  }

  /** Creates what the workload needs. */
  Load prepare(Crew crew, int a, int b) throws Exception {
    var single = new SingleCalls(crew);
    var bulk = new BulkCalls(crew);
    var listings = new Listings(crew);
    var watches = new Watches(crew);
    return switch (this) {
      case WARM -> warmUp(crew);
      case SET -> single.set(a);
      case GET -> single.get(a);
      case MIX -> single.mix(a);
      case EXISTS -> single.exists();
      case SYNC -> single.sync();
      case GETACL -> single.getAcl();
      case SETACL -> single.setAcl();
      case CREATE -> single.create(a);
      case EPHEMERAL -> single.ephemeral(a);
      case SEQUENTIAL -> single.sequential(a);
      case EPHEMERALS -> listings.ephemerals(a);
      case COUNTER -> single.counter();
      case CHURN -> single.churn();
      case LOCK -> watches.lock(a);
      case PSET -> bulk.sets(a, b);
      case PGET -> bulk.gets(a, b);
      case ACLSET -> bulk.loggedIn().sets(a, b);
      case ACLGET -> bulk.loggedIn().gets(a, b);
      case PCREATE -> bulk.creates(a, b);
      case DEEP -> bulk.deepCreates(a, b);
      case BESIDE -> bulk.createsBesideLargeSets(a, b);
      case MULTI -> bulk.multiSet(a, b);
      case MULTIGET -> bulk.multiGet(a, b);
      case MULTICREATE -> bulk.multiCreate(a, b);
      case LIST -> listings.list(a);
      case RELIST -> listings.relist(a);
      case COUNT -> listings.count(a, 1);
      case COUNTTREE -> listings.count(a, b);
      case WIDE -> listings.createAmong(a);
      case WATCH -> watches.fired(a, b);
      case ADDWATCH -> watches.added();
      case PERSISTENT -> watches.persistent(a, b);
      case CACHE -> watches.cache(a, b);
      case CLICKHOUSE -> ClickHouseLoad.prepare(crew, a);
    };
  }

  private static Round warmUp(Crew crew) throws Exception {
    var single = new SingleCalls(crew);
    Round mix = single.mix(Crew.SMALL);
    Round create = single.ephemeral(Crew.SMALL);
    Round lock = new Watches(crew).lock(Math.max(1, crew.size() / 2));
    return (client, round) -> {
      for (int call = 0; call < 10; call++) {
        mix.run(client, round * 10 + call);
      }
      return 10 + create.run(client, round) + lock.run(client, round);
    };
  }
}
