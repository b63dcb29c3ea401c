package io.signalbox.server.tenants;

import io.signalbox.server.flow.Bucket;
import io.signalbox.server.flow.Rate;
import java.util.Map;

/**
 * One server's buckets for the clients that share a limit's rates. Any loop may use it.
 *
 * @param name is the same on all servers
 */
public record Purse(String name, Map<Rate, Bucket> buckets) {}
