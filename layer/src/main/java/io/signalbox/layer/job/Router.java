package io.signalbox.layer.job;

import io.micrometer.core.instrument.Counter;
import io.signalbox.layer.access.Access;
import io.signalbox.layer.data.Bulletin;
import io.signalbox.layer.data.Hashes;
import io.signalbox.layer.data.Member;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Network;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Sees the orders of one loop's sessions through. An order runs here unless it is known to have a
 * home, and then at the home's owner: the live server that ranks highest for it by rendezvous
 * hashing. When in doubt it is simply sent again, since a {@link Job} never happens twice.
 */
public final class Router {
  /** Homes that are remembered. A forgotten one costs a look at its mark. */
  private static final int MAX_KNOWN_HOMES = 16_384;

  private final Access access;
  private final Workshop workshop;
  private final Network network;
  private final long self;
  private final Map<Member, Peer> peers = new LinkedHashMap<>();
  private final LinkedHashMap<Touch.Kind, String> knownHomes = new LinkedHashMap<>(16, 0.75f, true);
  private final Counter forwarded;
  private final Counter redirected;
  private Bulletin bulletin = Bulletin.NONE;

  /** A server that drains is none, and owns only what no other server answers for. */
  private boolean isMember;

  /** {@code self} is this server's id among the members. */
  public Router(Access access, Workshop workshop, Network network, long self) {
    this.access = access;
    this.workshop = workshop;
    this.network = network;
    this.self = self;
    this.forwarded = access.meters().counter("signalbox.orders.forwarded");
    this.redirected = access.meters().counter("signalbox.orders.redirected");
  }

  /**
   * Keeps at it for as long as it is wanted. No callback runs inside this call.
   *
   * @param vouchedThrough gives a version, perhaps negative, as of which the session is known to be
   *     live, at the order's epoch, and with no big receipt
   * @param done gets an answer whose version shows the job's receipt, or else its connection fenced
   */
  public void submit(
      Order order, LongSupplier vouchedThrough, BooleanSupplier wanted, Consumer<Answer> done) {
    List<Touch> touches = Touch.of(order.calls());
    Errand errand = new Errand(order, touches, wanted, done);
    if (guessHome(touches) instanceof String home) {
      errand.order = order.with(new Vouch(Math.max(-1, vouchedThrough.getAsLong())));
      errand.sendTo(home);
    } else {
      errand.first = new Job(access, order, null, bulletin, errand);
      errand.first.submitVouched(vouchedThrough);
    }
  }

  /** Takes a link from another server, which must belong to this loop. */
  public Link.Receiver accept(Link link) {
    int maxCalls = access.store().stamps().maxSlots();
    return new IncomingOrders(
        link,
        self,
        maxCalls,
        (order, home, answer) -> workshop.execute(order, home, bulletin, answer));
  }

  /** Bulletins come only while the store commits, so they are also the clock for peers' silence. */
  public void onBulletin(Bulletin latest) {
    bulletin = latest;
    isMember = latest.members().stream().anyMatch(member -> member.id() == self);
    for (Member member : latest.members()) {
      if (member.id() != self) {
        peers.computeIfAbsent(member, _ -> new Peer(access.loop(), network, member));
      }
    }
    for (Peer peer : new ArrayList<>(peers.values())) {
      if (latest.members().contains(peer.member())) {
        peer.onPulse();
      } else {
        peers.remove(peer.member()).hangUp();
      }
    }
  }

  private String guessHome(List<Touch> touches) {
    String home = null;
    for (Touch touch : touches) {
      String known = knownHomes.get(touch.kind());
      if (known != null && (home == null || touch.call() == 0)) {
        home = home == null || home.equals(known) ? known : Placement.KNOT;
      }
    }
    return home;
  }

  /** Null stands for this server. */
  private Peer ownerOf(String home) {
    Peer owner = null;
    long best = isMember ? Hashes.mix(self ^ home.hashCode()) : Long.MIN_VALUE;
    for (Peer peer : peers.values()) {
      long rank = Hashes.mix(peer.member().id() ^ home.hashCode());
      if (rank > best && peer.isAnswering()) {
        best = rank;
        owner = peer;
      }
    }
    return owner;
  }

  private final class Errand implements Consumer<Answer> {
    private final List<Touch> touches;
    private final BooleanSupplier wanted;
    private final Consumer<Answer> done;
    private Order order;
    private String home;
    private int redirects;

    /** Its job, if it began here: a later one may find that this one had happened after all. */
    private Job first;

    Errand(Order order, List<Touch> touches, BooleanSupplier wanted, Consumer<Answer> done) {
      this.order = order;
      this.touches = touches;
      this.wanted = wanted;
      this.done = done;
    }

    void sendTo(String destination) {
      home = destination;
      Peer owner = home == null ? null : ownerOf(home);
      if (home == null) {
        new Job(access, order, null, bulletin, this).submit();
      } else if (owner == null) {
        workshop.execute(order, home, bulletin, this);
      } else {
        forwarded.increment();
        owner.forward(order, home, this);
      }
    }

    @Override
    public void accept(Answer answer) {
      if (answer.kind() != Answer.Kind.ABANDONED) {
        remember(answer.home());
      }
      if (answer.kind() == Answer.Kind.DONE) {
        done.accept(first == null ? answer : answer.with(first.briefDraft()));
      } else if (wanted.getAsBoolean()) {
        order = order.with(order.vouch().after(answer.kind()));
        if (answer.kind() == Answer.Kind.REDIRECTED) {
          redirected.increment();
          home = answer.home();
          order =
              (++redirects >= Job.MAX_ATTEMPTS_IN_FULL ? order.halved() : order)
                  .from(answer.version());
        }
        sendTo(home);
      }
    }

    /** Only an order that touches one thing in one way tells which thing the home is that of. */
    private void remember(String found) {
      if (touches.isEmpty()) {
        return;
      }
      Touch.Kind kind = touches.getFirst().kind();
      if (touches.size() > 1 && !touches.stream().map(Touch::kind).allMatch(kind::equals)) {
        return;
      }
      if (found == null) {
        knownHomes.remove(kind);
      } else if (knownHomes.put(kind, found) == null && knownHomes.size() > MAX_KNOWN_HOMES) {
        knownHomes.pollFirstEntry();
      }
    }
  }
}
