/** The demonstration and the development cluster. */
package io.cinnabar.benchmark.demo;
