/** The bytes of one partition: allocation, tracking of changed lines, and versions that other threads read. */
package io.cinnabar.engine.image;
