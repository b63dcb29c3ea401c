package io.signalbox.store.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A {@link Message} as bytes: its type's place in alphabetical order, then its components in order.
 * Messages are few next to the transactions inside them, so reflection is fast enough, and the
 * records are the only definition of the format. Bad input fails as in {@link Codec}.
 */
public final class RecordCodec {
  private static final List<Class<?>> TYPES =
      recordsOf(Message.class).sorted(Comparator.comparing(Class::getName)).toList();
  private static final List<Format> FORMATS = TYPES.stream().map(RecordCodec::formatOf).toList();

  private RecordCodec() {}

  public static ByteBuffer encode(Message message) {
    return put(new Writer(128), message).finish();
  }

  public static Writer put(Writer out, Message message) {
    int tag = TYPES.indexOf(message.getClass());
    FORMATS.get(tag).put.accept(out.putByte(tag), message);
    return out;
  }

  /** Buffers in the result share the input's bytes. */
  public static Message decode(ByteBuffer in) {
    Message message = (Message) pick(FORMATS, in).get.apply(in);
    Codec.require(!in.hasRemaining(), "the end of the message");
    return message;
  }

  private record Format(BiConsumer<Writer, Object> put, Function<ByteBuffer, Object> get) {}

  private static Stream<Class<?>> recordsOf(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Arrays.stream(type.getPermittedSubclasses()).flatMap(RecordCodec::recordsOf);
  }

  private static Format formatOf(Type type) {
    if (type == long.class) {
      return new Format((out, value) -> out.putLong((Long) value), ByteBuffer::getLong);
    } else if (type == int.class || type == Integer.class) {
      return new Format((out, value) -> out.putInt((Integer) value), ByteBuffer::getInt);
    } else if (type == boolean.class) {
      return new Format((out, value) -> out.putByte((Boolean) value ? 1 : 0), in -> in.get() != 0);
    } else if (type == String.class) {
      return new Format(
          (out, value) -> Codec.putValue(out, ((String) value).getBytes(UTF_8)),
          in -> new String(Codec.value(in), UTF_8));
    } else if (type == ByteBuffer.class) {
      return new Format(
          (out, value) -> out.putInt(((ByteBuffer) value).remaining()).put((ByteBuffer) value),
          Codec::slice);
    } else if (type instanceof ParameterizedType list) {
      Format element = formatOf(list.getActualTypeArguments()[0]);
      return new Format(
          (out, value) -> {
            out.putInt(((List<?>) value).size());
            ((List<?>) value).forEach(each -> element.put.accept(out, each));
          },
          in -> Codec.list(in, element.get));
    } else if (((Class<?>) type).isEnum()) {
      List<?> constants = List.of(((Class<?>) type).getEnumConstants());
      return new Format(
          (out, value) -> out.putByte(constants.indexOf(value)), in -> pick(constants, in));
    }
    return formatOfRecord((Class<?>) type);
  }

  private static Format formatOfRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    List<Format> formats = Stream.of(components).map(c -> formatOf(c.getGenericType())).toList();
    Class<?>[] types = Stream.of(components).map(RecordComponent::getType).toArray(Class[]::new);
    Constructor<?> constructor = reflect(() -> type.getConstructor(types));
    return new Format(
        (out, value) -> {
          for (int i = 0; i < components.length; i++) {
            RecordComponent component = components[i];
            formats.get(i).put.accept(out, reflect(() -> component.getAccessor().invoke(value)));
          }
        },
        in -> {
          Object[] values = new Object[components.length];
          Arrays.setAll(values, i -> formats.get(i).get.apply(in));
          return reflect(() -> constructor.newInstance(values));
        });
  }

  private static <T> T pick(List<T> choices, ByteBuffer in) {
    int index = in.get();
    Codec.require(index >= 0 && index < choices.size(), "a known tag");
    return choices.get(index);
  }

  private static <T> T reflect(Reflective<T> operation) {
    try {
      return operation.run();
    } catch (ReflectiveOperationException impossible) {
      throw new IllegalStateException("messages are public records of plain data", impossible);
    }
  }

  private interface Reflective<T> {
    T run() throws ReflectiveOperationException;
  }
}
