package io.signalbox.server.peers;

import io.signalbox.runtime.Room;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.ServerNotes;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.sessions.ExpiryIndex.LastTick;
import io.signalbox.server.schema.sessions.ServerLoad;
import io.signalbox.server.schema.sessions.ServerMember;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The room that each server says it has, by its id. One of 0.3 says nothing. */
public record Rooms(Map<Long, Room> byServer) {
  /** A server whose requests take this long says that it is not ready. */
  private static final int OVERLOADED_MILLIS = 2000;

  /** It may miss. */
  static Rooms in(ReadView view) {
    Map<Long, Room> rooms = new HashMap<>();
    view.get(ServerNotes.ROOM.all())
        .forEach((server, note) -> rooms.put(server, decode(ByteBuffer.wrap(note))));
    return new Rooms(rooms);
  }

  static void note(long server, Room room, TransactionBuilder into) {
    ByteBuffer note = ByteBuffer.allocate(Integer.BYTES + 1).putInt(room.clients());
    ServerNotes.ROOM.write(server, note.put((byte) (room.isTight() ? 1 : 0)).array(), into);
  }

  static void forget(long server, TransactionBuilder into) {
    ServerNotes.ROOM.write(server, new byte[0], into);
  }

  private static Room decode(ByteBuffer note) {
    return new Room(note.getInt(), note.get() != 0);
  }

  /** Whether these servers are all at ease, and could take as many clients as the fullest has. */
  public boolean areAmple(List<LastTick> servers) {
    long total = total(servers);
    return servers.stream().allMatch(it -> isAtEase(it) && it.load().sessions() <= total);
  }

  /**
   * The most sessions that would find no room after the loss of one of these servers. It is zero
   * for a lone server, of which nobody expects more, and while a survivor's room is unknown.
   */
  int shortfall(List<LastTick> servers) {
    long total = total(servers);
    long most = 0;
    for (LastTick lost : servers) {
      most = Math.max(most, lost.load().sessions() - (total - clientsOf(lost.member())));
    }
    return servers.size() < 2 ? 0 : (int) most;
  }

  private boolean isAtEase(LastTick server) {
    Room room = byServer.get(server.member().id());
    ServerLoad load = server.load();
    return room != null
        && !room.isTight()
        && !load.starved()
        && Math.max(load.lagMillis(), load.latencyMillis()) < OVERLOADED_MILLIS;
  }

  /** How many more clients these servers can take together. */
  public long freeAt(List<ServerMember> servers) {
    return servers.stream().mapToLong(this::clientsOf).sum();
  }

  private long total(List<LastTick> servers) {
    return freeAt(servers.stream().map(LastTick::member).toList());
  }

  private int clientsOf(ServerMember server) {
    return byServer.getOrDefault(server.id(), Room.UNBOUNDED).clients();
  }
}
