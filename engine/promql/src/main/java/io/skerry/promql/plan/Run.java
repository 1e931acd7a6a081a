package io.skerry.promql.plan;

import io.skerry.promql.model.Notes;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.pipeline.Partial;
import java.util.List;

/** What the gateway's part of a query works with, once every fragment's output is in. */
public record Run(List<List<Partial>> outputs, QueryBudget budget, Notes notes) {}
