package io.skerry.api.read;

import io.skerry.promql.Query;
import io.skerry.promql.model.Matching;
import io.skerry.promql.plan.ValueType;
import io.skerry.promql.syntax.Expr;
import io.skerry.promql.syntax.Parser;
import io.skerry.promql.syntax.Printer;
import io.skerry.series.Matcher;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** {@code format_query}, and {@code parse_query} with the tree that Prometheus' web page reads. */
final class SyntaxEndpoints {
  private SyntaxEndpoints() {}

  static void format(Request request, JsonResponse out) {
    out.beginData().string(Printer.format(parse(request, Parser::parseAsWritten))).raw("}\n");
  }

  static void tree(Request request, JsonResponse out) {
    write(parse(request, Parser::parseWithFixedDurations), out.beginData());
    out.raw("}\n");
  }

  private static Expr parse(Request request, Function<String, Expr> parser) {
    String text = request.parameters().text("query").orElseThrow(() -> Parameters.missing("query"));
    // Planning is what checks functions and types. It also charges for the tree.
    Query.check(text, request.budget());
    return parser.apply(text);
  }

  private static void write(Expr expr, JsonWriter out) {
    out.raw("{\"type\":");
    switch (expr) {
      case Expr.NumberLiteral(double value) ->
          out.raw("\"numberLiteral\",\"val\":\"").number(value).raw('"');
      case Expr.StringLiteral(String value) -> out.raw("\"stringLiteral\",\"val\":").string(value);
      case Expr.Selector selector -> writeSelector(selector, out.string("vectorSelector"));
      case Expr.Smoothed(Expr.Selector selector) ->
          writeSelector(selector, out.string("vectorSelector").raw(",\"smoothed\":true"));
      case Expr.RangeSelector(Expr.Selector selector, long range, Expr.Edges edges) ->
          writeSelector(
              selector,
              out.raw("\"matrixSelector\",\"range\":")
                  .integer(range)
                  .raw(edges == Expr.Edges.PLAIN ? "" : ",\"" + edges.keyword() + "\":true"));
      case Expr.Subquery subquery -> {
        out.raw("\"subquery\",\"range\":").integer(subquery.rangeMillis());
        writeShift(subquery.shift(), out.raw(",\"step\":").integer(subquery.stepMillis()));
        writeChild("expr", subquery.inner(), out);
      }
      case Expr.Call call -> writeCall(call, out);
      case Expr.Aggregate aggregate -> {
        out.raw("\"aggregation\",\"op\":")
            .string(aggregate.aggregator().name().toLowerCase(Locale.ROOT));
        out.raw(",\"grouping\":").strings(aggregate.grouping().names());
        out.raw(",\"without\":" + aggregate.grouping().without());
        writeChild("param", aggregate.parameter(), out);
        writeChild("expr", aggregate.operand(), out);
      }
      case Expr.Parentheses(Expr inner) -> writeChild("expr", inner, out.string("parenExpr"));
      case Expr.Negation(Expr operand) ->
          writeChild("expr", operand, out.raw("\"unaryExpr\",\"op\":\"-\""));
      case Expr.Plus(Expr operand) ->
          writeChild("expr", operand, out.raw("\"unaryExpr\",\"op\":\"+\""));
      case Expr.Binary binary -> writeBinary(binary, out);
    }
    out.raw('}');
  }

  private static void writeChild(String name, @Nullable Expr child, JsonWriter out) {
    out.raw(',').string(name).raw(':');
    if (child == null) {
      out.raw("null");
    } else {
      write(child, out);
    }
  }

  private static void writeSelector(Expr.Selector selector, JsonWriter out) {
    out.raw(",\"name\":").string(selector.plainMetric()).raw(",\"matchers\":[");
    int index = 0;
    for (Matcher matcher : selector.matchers()) {
      out.comma(index++).raw("{\"type\":").string(matcher.type().symbol());
      out.raw(",\"name\":")
          .string(matcher.name())
          .raw(",\"value\":")
          .string(matcher.value())
          .raw('}');
    }
    writeShift(selector.shift(), out.raw(']'));
  }

  private static void writeShift(Expr.Shift shift, JsonWriter out) {
    String function = shift.atFunction();
    out.raw(",\"offset\":").integer(shift.offsetMillis());
    out.raw(",\"timestamp\":" + (function == null ? shift.atMillis() : null));
    out.raw(",\"startOrEnd\":" + (function == null ? null : '"' + function + '"'));
  }

  /** The signature given is that of this call, so it is never variadic. */
  private static void writeCall(Expr.Call call, JsonWriter out) {
    List<Expr> arguments = call.arguments();
    out.raw("\"call\",\"func\":{\"name\":").string(call.function());
    out.raw(",\"argTypes\":").strings(arguments.stream().map(SyntaxEndpoints::typeOf).toList());
    out.raw(",\"variadic\":0,\"returnType\":").string(typeOf(call)).raw("},\"args\":[");
    for (int index = 0; index < arguments.size(); index++) {
      write(arguments.get(index), out.comma(index));
    }
    out.raw(']');
  }

  private static void writeBinary(Expr.Binary binary, JsonWriter out) {
    out.raw("\"binaryExpr\",\"op\":").string(binary.operator().symbol());
    out.raw(",\"bool\":" + binary.returnBool()).raw(",\"matching\":");
    if (ValueType.of(binary.left()) == ValueType.SCALAR
        || ValueType.of(binary.right()) == ValueType.SCALAR) {
      out.raw("null");
    } else {
      Matching matching = binary.matching();
      String cardinality = matching.cardinality().name().toLowerCase(Locale.ROOT).replace('_', '-');
      out.raw("{\"card\":")
          .string(binary.operator().isSetOperator() ? "many-to-many" : cardinality);
      out.raw(",\"on\":" + !matching.grouping().without());
      out.raw(",\"labels\":").strings(matching.grouping().names());
      out.raw(",\"include\":").strings(matching.included()).raw('}');
    }
    writeChild("lhs", binary.left(), out);
    writeChild("rhs", binary.right(), out);
  }

  private static String typeOf(Expr expr) {
    return switch (ValueType.of(expr)) {
      case SCALAR -> "scalar";
      case STRING -> "string";
      case INSTANT_VECTOR -> "vector";
      case RANGE_VECTOR -> "matrix";
    };
  }
}
