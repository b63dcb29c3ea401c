package io.signalbox.store.protocol;

import static java.lang.constant.ConstantDescs.BSM_CLASS_DATA_AT;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Makes a class with the two methods that one would write by hand for a record. For {@code record
 * Synced(int term, Position last)} they are
 *
 * <pre>
 * put: Format.putInt(out, it.term()); PARTS[1].put(out, it.last());
 * get: new Synced(Format.getInt(in), (Position) PARTS[1].get(in))
 * </pre>
 *
 * <p>The parts are constants, so the JIT compiler makes one piece of code of a whole message.
 */
final class RecordCompiler {
  private static final ClassDesc FORMAT = describe(Format.class);
  private static final ClassDesc OUT = describe(ByteWriter.class);
  private static final ClassDesc IN = describe(ByteBuffer.class);
  private static final MethodTypeDesc PUT = MethodTypeDesc.of(CD_void, OUT, CD_Object);
  private static final MethodTypeDesc GET = MethodTypeDesc.of(CD_Object, IN);

  private RecordCompiler() {}

  static Format compile(Class<?> record, Function<Type, Format> formatOf) {
    RecordComponent[] parts = record.getRecordComponents();
    byte[] bytes =
        ClassFile.of()
            .build(
                ClassDesc.of(record.getName() + "Format"),
                type ->
                    type.withInterfaceSymbols(FORMAT)
                        .withMethodBody(
                            INIT_NAME, MTD_void, ClassFile.ACC_PUBLIC, RecordCompiler::init)
                        .withMethodBody(
                            "put", PUT, ClassFile.ACC_PUBLIC, it -> put(it, record, parts))
                        .withMethodBody(
                            "get", GET, ClassFile.ACC_PUBLIC, it -> get(it, record, parts)));
    List<Format> formats = Stream.of(parts).map(it -> formatOf.apply(it.getGenericType())).toList();
    try {
      // As a nestmate it may use a record that is private.
      return (Format)
          MethodHandles.privateLookupIn(record, MethodHandles.lookup())
              .defineHiddenClassWithClassData(
                  bytes, formats, true, MethodHandles.Lookup.ClassOption.NESTMATE)
              .lookupClass()
              .getConstructor()
              .newInstance();
    } catch (ReflectiveOperationException impossible) {
      throw new IllegalStateException("only records of plain data are encoded", impossible);
    }
  }

  private static void init(CodeBuilder code) {
    code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_();
  }

  private static void put(CodeBuilder code, Class<?> record, RecordComponent[] parts) {
    code.aload(2).checkcast(describe(record)).astore(2);
    for (int i = 0; i < parts.length; i++) {
      ClassDesc type = describe(parts[i].getType());
      if (!type.isPrimitive()) {
        code.ldc(formatOfPart(i));
      }
      code.aload(1).aload(2);
      code.invokevirtual(describe(record), parts[i].getName(), MethodTypeDesc.of(type));
      if (type.isPrimitive()) {
        code.invokestatic(FORMAT, "put" + title(type), MethodTypeDesc.of(CD_void, OUT, type), true);
      } else {
        code.invokeinterface(FORMAT, "put", PUT);
      }
    }
    code.return_();
  }

  private static void get(CodeBuilder code, Class<?> record, RecordComponent[] parts) {
    List<ClassDesc> types = Stream.of(parts).map(it -> describe(it.getType())).toList();
    code.new_(describe(record)).dup();
    for (int i = 0; i < parts.length; i++) {
      ClassDesc type = types.get(i);
      if (type.isPrimitive()) {
        code.aload(1).invokestatic(FORMAT, "get" + title(type), MethodTypeDesc.of(type, IN), true);
      } else {
        code.ldc(formatOfPart(i)).aload(1).invokeinterface(FORMAT, "get", GET).checkcast(type);
      }
    }
    code.invokespecial(describe(record), INIT_NAME, MethodTypeDesc.of(CD_void, types)).areturn();
  }

  private static DynamicConstantDesc<?> formatOfPart(int index) {
    return DynamicConstantDesc.ofNamed(BSM_CLASS_DATA_AT, DEFAULT_NAME, FORMAT, index);
  }

  private static String title(ClassDesc primitive) {
    String name = primitive.displayName();
    return Character.toUpperCase(name.charAt(0)) + name.substring(1);
  }

  private static ClassDesc describe(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
