package io.signalbox.simulator;

import io.signalbox.history.Frames;
import io.signalbox.history.Request;
import io.signalbox.history.Step;
import io.signalbox.protocol.OpCode;
import io.signalbox.wireclient.Frame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.zookeeper.proto.ConnectResponse;

/** Servers that misbehave in one way each, as a client would see it. */
final class WireDefects {
  private WireDefects() {}

  static final class ReplyOvertakesEvents extends DefectiveLine {
    private final List<byte[]> events = new ArrayList<>();

    @Override
    void onReplyOrEvent(byte[] frame) {
      if (isEvent(frame)) {
        events.add(frame);
      } else {
        toClient(frame);
        events.forEach(this::toClient);
        events.clear();
      }
    }
  }

  static final class EventsComeBackwards extends DefectiveLine {
    private final List<byte[]> events = new ArrayList<>();

    @Override
    void onReplyOrEvent(byte[] frame) {
      if (isEvent(frame)) {
        events.addFirst(frame);
      } else {
        events.forEach(this::toClient);
        events.clear();
        toClient(frame);
      }
    }
  }

  static final class EventsComeTwice extends DefectiveLine {
    @Override
    void onReplyOrEvent(byte[] frame) {
      toClient(frame);
      if (isEvent(frame)) {
        toClient(frame);
      }
    }
  }

  static final class ReconnectLosesAnEvent extends DefectiveLine {
    private int events;

    @Override
    void onReplyOrEvent(byte[] frame) {
      if (!isEvent(frame) || handshake.getSessionId() == 0 || events++ > 0) {
        toClient(frame);
      }
    }
  }

  static final class SetsRunTwice extends DefectiveLine {
    @Override
    void onRequest(byte[] frame) {
      toServer(frame);
      if (op(frame) == OpCode.SET_DATA) {
        toServer(Frames.encode(OWN_XID, Frames.request(frame)));
      }
    }
  }

  static final class MultiKeepsItsFirstStep extends DefectiveLine {
    @Override
    void onRequest(byte[] frame) {
      toServer(frame);
      if (op(frame) == OpCode.MULTI) {
        Frames.request(frame).steps().stream()
            .filter(Step::changes)
            .limit(1)
            .forEach(step -> toServer(Frames.encode(OWN_XID, Request.of(step))));
      }
    }
  }

  static final class AclsAreIgnored extends DefectiveLine {
    @Override
    void onRequest(byte[] frame) {
      if (op(frame) == OpCode.SET_ACL) {
        String path = Frames.request(frame).steps().getFirst().path();
        toServer(Frames.encode(Frames.xid(frame), Request.of(Step.reserve(path, null))));
      } else {
        toServer(frame);
      }
    }
  }

  static final class PingsAreAnsweredWithoutALease extends DefectiveLine {
    @Override
    void onRequest(byte[] frame) {
      if (op(frame) == OpCode.PING) {
        byte[] answer = ByteBuffer.allocate(16).putInt(Frame.PING_XID).array();
        loop.execute(() -> toClient(answer));
      } else {
        toServer(frame);
      }
    }
  }

  /** A connection answers a read as it did the first time. */
  static final class ReadsAreCached extends DefectiveLine {
    private final Map<Integer, Step> asked = new HashMap<>();
    private final Map<Step, byte[]> known = new HashMap<>();

    @Override
    void onRequest(byte[] frame) {
      if (op(frame) == OpCode.GET_DATA) {
        asked.put(Frames.xid(frame), Frames.request(frame).steps().getFirst());
      }
      toServer(frame);
    }

    @Override
    void onReplyOrEvent(byte[] frame) {
      Step read = asked.remove(Frames.xid(frame));
      byte[] reply = read == null || read.watch() ? frame : known.computeIfAbsent(read, _ -> frame);
      toClient(ByteBuffer.wrap(reply.clone()).putInt(0, Frames.xid(frame)).array());
    }
  }

  static final class ExpiredSessionsAreWelcomed extends DefectiveLine {
    @Override
    void onWelcome(byte[] frame) {
      var asked =
          new ConnectResponse(
              0, handshake.getTimeOut(), handshake.getSessionId(), handshake.getPasswd(), false);
      toClient(Frames.welcome(frame).getSessionId() == 0 ? Frames.write(List.of(asked)) : frame);
    }
  }

  private static boolean isEvent(byte[] frame) {
    return Frames.xid(frame) == Frame.EVENT_XID;
  }

  private static int op(byte[] request) {
    return ByteBuffer.wrap(request).getInt(Integer.BYTES);
  }
}
