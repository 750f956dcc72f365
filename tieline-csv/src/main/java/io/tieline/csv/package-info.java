/** A header-aware reader for CSV files as spreadsheets, scripts and Windows save them. */
package io.tieline.csv;
