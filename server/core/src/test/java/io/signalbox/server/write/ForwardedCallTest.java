package io.signalbox.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Jute;
import io.signalbox.protocol.OpCode;
import io.signalbox.protocol.Request;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.apache.jute.Record;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.proto.AddWatchRequest;
import org.apache.zookeeper.proto.CheckVersionRequest;
import org.apache.zookeeper.proto.CheckWatchesRequest;
import org.apache.zookeeper.proto.CreateRequest;
import org.apache.zookeeper.proto.CreateTTLRequest;
import org.apache.zookeeper.proto.DeleteRequest;
import org.apache.zookeeper.proto.GetDataRequest;
import org.apache.zookeeper.proto.MultiHeader;
import org.apache.zookeeper.proto.RequestHeader;
import org.apache.zookeeper.proto.SetACLRequest;
import org.apache.zookeeper.proto.SetDataRequest;
import org.apache.zookeeper.proto.SyncRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A call keeps nothing of its frame, so one that is forwarded is written anew. */
class ForwardedCallTest {
  private static final String PATH = "/grüße/\uD83D\uDE82";
  private static final byte[] DATA = {1, 2, 3};
  private static final List<ACL> ACLS =
      List.of(new ACL(5, new Id("digest", "a:b")), new ACL(1, new Id("auth", null)));

  static Stream<byte[]> frames() {
    var get = new GetDataRequest(PATH, true);
    var path = new SyncRequest(PATH);
    var end = new MultiHeader(OpCode.ERROR, true, -1);
    return Stream.of(
        frame(OpCode.CREATE, new CreateRequest(PATH, DATA, Request.OPEN_ACL, 3)),
        frame(OpCode.CREATE2, new CreateRequest(PATH, null, ACLS, 0)),
        frame(OpCode.CREATE_CONTAINER, new CreateRequest(PATH, DATA, List.of(), 4)),
        frame(OpCode.CREATE_TTL, new CreateTTLRequest(PATH, DATA, ACLS, 5, 0x1_8000_0001L)),
        frame(OpCode.DELETE, new DeleteRequest(PATH, 7)),
        frame(OpCode.SET_DATA, new SetDataRequest(PATH, DATA, -1)),
        frame(OpCode.SET_ACL, new SetACLRequest(PATH, ACLS, 2)),
        frame(OpCode.EXISTS, get),
        frame(OpCode.GET_DATA, get),
        frame(OpCode.GET_CHILDREN, get),
        frame(OpCode.GET_CHILDREN2, get),
        frame(OpCode.GET_ACL, path),
        frame(OpCode.SYNC, path),
        frame(OpCode.GET_EPHEMERALS, path),
        frame(OpCode.GET_ALL_CHILDREN_NUMBER, path),
        frame(OpCode.ADD_WATCH, new AddWatchRequest(PATH, 1)),
        frame(OpCode.CHECK_WATCHES, new CheckWatchesRequest(PATH, 2)),
        frame(OpCode.REMOVE_WATCHES, new CheckWatchesRequest(PATH, 5)),
        frame(OpCode.MULTI_READ, step(OpCode.GET_CHILDREN), new GetDataRequest(PATH, false), end),
        frame(
            OpCode.MULTI,
            step(OpCode.CHECK),
            new CheckVersionRequest(PATH, 1),
            step(OpCode.CREATE_TTL),
            new CreateTTLRequest(PATH, DATA, Request.OPEN_ACL, 6, 9),
            step(OpCode.SET_DATA),
            new SetDataRequest(PATH, null, 4),
            end));
  }

  @ParameterizedTest
  @MethodSource("frames")
  void itHasTheBytesThatZooKeepersOwnRecordsHave(byte[] frame) {
    assertThat(Call.decode(frame, 0, frame.length).frame()).isEqualTo(ByteBuffer.wrap(frame));
  }

  /** That makes text which is not UTF-8, null fields, and bytes after the end. */
  @ParameterizedTest
  @MethodSource("frames")
  void itReadsTheSameAndIsNoLongerWhicheverByteIsSpoilt(byte[] frame) {
    for (int at = 0; at < frame.length; at++) {
      for (byte wrong : new byte[] {0, 1, (byte) 0xc3, (byte) 0xff}) {
        byte[] spoilt = frame.clone();
        spoilt[at] = wrong;
        Call call = Call.decode(spoilt, 0, spoilt.length);
        if (call.request() instanceof Request.Read || call.request() instanceof Request.Write) {
          assertThat(Call.decode(call.frame()).orElseThrow())
              .usingRecursiveComparison()
              .withStrictTypeChecking()
              .isEqualTo(call);
        }
      }
    }
  }

  private static MultiHeader step(int opCode) {
    return new MultiHeader(opCode, false, -1);
  }

  private static byte[] frame(int opCode, Record... body) {
    var header = Stream.of(new RequestHeader(42, opCode));
    return Jute.bytes(Stream.concat(header, Stream.of(body)).toArray(Record[]::new));
  }
}
