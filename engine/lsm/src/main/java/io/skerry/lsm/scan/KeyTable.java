package io.skerry.lsm.scan;

import io.skerry.rows.NumberedTexts;

/**
 * A region's table, as far as a reader may use it. Sources whose keys are all in it are matched up
 * by its numbers, with no key spelled out.
 *
 * @param id as files name it, or zero
 * @param identity the same for every moment of one table. It refers to none of the table's memory
 * @param count how many texts it has
 */
public record KeyTable(
    long id, Object identity, NumberedTexts texts, int count, LabelColumns columns) {}
